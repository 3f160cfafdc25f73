"""Bug 1349. A group of 0.1.0 moves its archive, and is upgraded and finalised. `erase --now` rightly fails until
`declare-wiped --earlier-stores`. A restore from today's backups and disks forgets that, and `erase --now` then exits 0 while
the store that was left has every report.

With --control, there is no restore."""

import shutil

from erasure_rig import files_with, secrets, send
from group import copy_live_store, need, verdict
from previous_release import previous
from sources_rig import CONTROL, Group, say

group = Group([1] * 5, binary=previous()).found().with_archive("1s")
group.enroll("van")
sent = send(group, "van", secrets(20))
group.await_archived()
group.must("archive", "pause")
first, group.lake = group.lake, copy_live_store(group.lake, f"{group.root}/second-lake")
group.with_archive("1s")
group.migrate(declares_wiped=False)
group.await_health()
group.await_backups()
if not CONTROL:
    old = group.id
    group.must_restore()
    shutil.rmtree(group.former)
    group.must("declare-wiped", 1, 2, 3, 4, 5)
    shutil.rmtree(f"{group.lake}/group-{old}")
done = say(group, "erase", "van", "--yes", "--now", timeout=150)
need(done.returncode == 0 or "--earlier-stores" in done.stderr, "the erasure failed for another reason")
left = files_with(sent, first)
verdict(
    done.returncode == 0 and left,
    f"`erase --now` exited {done.returncode}, and the store that was left has {sum(left.values())} of 20 reports",
)
