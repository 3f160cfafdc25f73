"""Bug 3162. A restore from the archive lacks a van's second report. That group erases the van, which then reports again.
It is abandoned for a restore that has the disks too, and no list has the erasure. The second report must stay erased."""

import os

from group import need, verdict
from restore_rig import Restored
from sources_rig import Group, mount, unmount

os.environ["WRENFIELD_ENDINGS"] = os.devnull
VANS = "kept", "erased"
old = Group([1] * 5).found().with_archive()


def report(group, line):
    for van in VANS:
        need(group.report(van, [line], home=old, patience=90), "an ack")


for van in VANS:
    old.enroll(van)
report(old, "archived")
old.await_archived()
unmount(old.lake)
report(old, "only-on-disks")
disks = [old.data(it) for it in old.servers]
old.stop()
mount(old.lake)

rival = Restored(old).found()
rival.must("erase", "erased", "--yes")
report(rival, "later")
rival.await_archived()
rival.stop()

new = Restored(old, "--abandon-later-group", "--group", old.id, "--disk", *disks, first=11).found()
need(new.query("kept", "--skip-lost") == (["archived", "only-on-disks"], 0), "the disks' report")
verdict((served := new.query("erased", "--skip-lost")) != ([], 0), f"the erased van has {served}")
