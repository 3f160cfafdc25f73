"""Bug 885. One group's disks are restored twice, into different stores. The second must not go ahead unasked.

`copies`: each restore has its own copy of the authority's folder, so nothing can tell the second. It must ask all the same, and
say why. If it is let through, what it acknowledges must be written out from its disks for the first."""

import os
import sys

from group import is_refused, need, verdict
from left_behind import reports_named_by
from sources_rig import Group, say

group = Group([1] * 5).found()
group.enroll("van")
need(group.report("van", ["shared"], patience=60), "an ack")
group.stop()
old, disks = group.dir, list(map(group.data, range(1, 6)))
folders = {"first": old, "second": group.copy_folder("copy") if "copies" in sys.argv else old}


def restore(name, *options, consent=("--yes",)):
    os.makedirs(lake := f"{group.root}/{name}-lake", exist_ok=True)
    group.dir = f"{group.root}/{name}"
    sources = "--old-dir", folders[name], "--disk", *disks, "--revoked", "/dev/null"
    return group.run("restore", *sources, "--to", lake, *consent, *options)


assert not (first := restore("first")).returncode, first
if "copies" in sys.argv:
    if not is_refused(restore("second", consent=()), "another copy of authority/ has restored this group"):
        verdict(True, "the second restore went ahead unasked")
    group.dir = old
    group.must_restore("--revoked", "/dev/null", old_dir=folders["second"])
    need(group.report("van", ["only-the-second"], patience=90), "the second group's ack")
    group.stop()
    group.dir = f"{group.root}/first"
    written = reports_named_by(say(group, "inspect", "--left-behind", *disks))
    verdict(written != [("van", "only-the-second")], f"the second group's disks give {written}")
if not is_refused(restore("second"), "restored already"):
    verdict(True, "the second restore went ahead")
assert not (second := restore("second", "--abandon-later-group")).returncode, second
verdict(False, "the second restore was refused until the first was abandoned")
