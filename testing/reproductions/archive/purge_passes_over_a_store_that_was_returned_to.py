"""The archive moves, a van is purged, and the archive is copied back over the old store. The guide says only to declare a
store that the group has returned to. `erase --now` then exits 0 while the present store has every erased report.
The next sweep does delete them, so this script reads the store at once.

With --control, the old store's objects are deleted before the copy back."""

import glob
import shutil
import sys

from erasure_rig import files_with, secrets, send
from group import copy_live_store, verdict
from sources_rig import CONTROL, Group, say

group = Group([1] * 5).found().with_archive("1s")
group.enroll("van")
sent = send(group, "van", secrets(20))
group.await_archived()


def move_to(store):
    group.must("archive", "pause")
    group.lake = copy_live_store(group.lake, store)
    group.with_archive("1day")


first, second = group.lake, f"{group.root}/second"
move_to(second)
"are purged" in say(group, "erase", "van", "--yes", "--now").stderr or sys.exit("set-up failed: no purge")
for folder in glob.glob(f"{first}/group-*/shard-*") * CONTROL:
    shutil.rmtree(folder)
move_to(first)
shutil.rmtree(second)
for store in first, second:
    group.must("declare-wiped", "--store", store)
say(group, "erase", "van", "--yes", "--now").check_returncode()
left = files_with(sent, first)
verdict(left, f"`erase --now` exited 0, and the present store has {sum(left.values())} of the 20 reports")
