"""The archive moves from one store to another, and the first is not wiped yet. `erase --now` rightly names it, and fails.
The group is then restored from the second store, and the operator follows step 12. `erase --now` then exits 0, though the
first store has every byte. The restored history itself knew of that store, and so did every disk that was given.

With --control, there is no restore."""

import shutil
import sys

from erasure_rig import files_with, secrets, send
from group import copy_live_store, verdict
from sources_rig import CONTROL, Group, say

group = Group([1] * 5).found().with_archive("1s")
group.enroll("van")
sent = send(group, "van", secrets(20))
group.await_archived()
group.must("archive", "pause")
first, group.lake = group.lake, copy_live_store(group.lake, f"{group.root}/second-lake")
group.with_archive("1s").await_backups()
if not CONTROL:
    old = group.id
    group.must_restore()
    shutil.rmtree(group.former)
    group.must("declare-wiped", 1, 2, 3, 4, 5)
    shutil.rmtree(f"{group.lake}/group-{old}")
done = say(group, "erase", "van", "--yes", "--now", timeout=150)
if done.returncode and first not in done.stderr:
    sys.exit("set-up failed: the erasure failed for another reason")
left = files_with(sent, first)
verdict(
    done.returncode == 0 and left,
    f"`erase --now` exited {done.returncode}, and the store that was left has {sum(left.values())} of 20 reports",
)
