"""Bugs 3160 to 3162. A group is restored twice. The first restore takes reports, splits, and erases a van. The file must
have each report that only that rival has, and none that any history has erased.

abandoned: the second restore abandons the first, whose store it reads. It must not serve what that erased.
stores: the rival has a store of its own, which is later than the copies of its disks that are inspected.
listed: the second group erases a van while its store is away, so only its list of endings knows."""

import os
import subprocess as sp
import sys

from group import need, verdict
from left_behind import reports_named_by
from restore_rig import Restored, wait_for
from sources_rig import Group, mount, say, unmount

os.environ.pop("WRENFIELD_ENDINGS", None)  # The runner turns the list off.
VANS = "kept", "other", "erased"
old = Group([1] * 5).found().with_archive()


def report(group, line):
    for van in VANS:
        need(group.report(van, [line], home=old, patience=90), "an ack")


for van in VANS:
    old.enroll(van)
report(old, "shared")
old.await_archived()
old.stop()
copy = old.copy_folder("copy")
if "abandoned" not in sys.argv:
    sp.run(["cp", "-a", old.lake, other_lake := f"{old.root}/other-lake"], check=True)
rival = Restored(old).found()
report(rival, "before-the-split")
rival.must("split", 0)
rival.await_health()
report(rival, "after-the-split")
rival.await_archived()
with rival.paused():
    disks = [f"{rival.root}/copy{it}" for it in rival.servers]
    for server, disk in zip(rival.servers, disks, strict=True):
        sp.run(["cp", "-a", rival.data(server), disk], check=True)
lines = ["before-the-split", "after-the-split"]
if "listed" not in sys.argv:
    report(rival, "after-the-copies")
    lines.append("after-the-copies")
    rival.must("erase", "erased", "--yes")
    rival.await_archived()
rival.stop()

if "abandoned" in sys.argv:
    new = Restored(old, "--abandon-later-group", "--group", old.id, first=11).found()
    done, served = new.said, [new.query(van, "--skip-lost") for van in VANS]
    if served != [(["shared"], 0), (["shared"], 0), ([], 0)]:
        verdict(True, f"the new group serves {served}")
else:
    own, old.dir, old.lake = old.dir, copy, other_lake
    new, old.dir = Restored(old, first=11).found(), own
    if "listed" in sys.argv:
        new.await_backups()
        unmount(new.lake)
        old.commands.append(sp.Popen(new.command("erase", "erased", "--yes")))
        listed = f"{new.dir}/endings.jsonl"
        wait_for("the list", lambda: os.path.exists(listed) and "erase" in open(listed).read())
    new.stop()
    if "listed" in sys.argv:
        mount(new.lake)
    done = say(new, "inspect", "--left-behind", *disks, "--from", rival.lake)
written = reports_named_by(done)
verdict(written != sorted((van, it) for van in VANS[:2] for it in lines), f"the file has {written}")
