"""Bug 885. One group's disks are restored twice, into different stores. The second must not go ahead unasked.

`copies`: each restore has its own copy of the authority's folder, so nothing can tell the second."""

import os
import sys

from group import is_refused, verdict
from sources_rig import Group

group = Group([1] * 5).found()
group.stop()
old, disks = group.dir, list(map(group.data, range(1, 6)))
folders = {"first": old, "second": group.copy_folder("copy") if "copies" in sys.argv else old}


def restore(name, *options):
    os.makedirs(lake := f"{group.root}/{name}-lake", exist_ok=True)
    group.dir = f"{group.root}/{name}"
    sources = "--old-dir", folders[name], "--disk", *disks, "--revoked", "/dev/null"
    return group.run("restore", *sources, "--to", lake, "--yes", *options)


assert not (first := restore("first")).returncode, first
if not is_refused(restore("second"), "restored already"):
    verdict(True, "the second restore went ahead")
assert not (second := restore("second", "--abandon-later-group")).returncode, second
verdict(False, "the second restore was refused until the first was abandoned")
