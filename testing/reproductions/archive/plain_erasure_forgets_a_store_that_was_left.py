"""The archive moves, and the old store is not wiped. A van is erased without --now. Its purge runs, here because another
van's --now begins it. `status` then says nothing of the van or of that store, which has every byte.

With --control, the old store is wiped."""

import shutil
import sys

from erasure_rig import files_with, secrets, send
from group import copy_live_store, verdict
from sources_rig import CONTROL, Group, say

group = Group([1] * 5).found().with_archive("1s")
session, _ = group.enroll("van"), group.enroll("other")
sent, _ = send(group, "van", secrets(20)), send(group, "other", secrets(1))
group.await_archived()
group.must("archive", "pause")
old, group.lake = (
    group.lake,
    copy_live_store(group.lake, f"{group.root}/second"),
)
group.with_archive("1s")
CONTROL and shutil.rmtree(old)
group.must("erase", "van", "--yes")
"are purged" in say(group, "erase", "other", "--yes", "--now").stderr or sys.exit("set-up failed: no purge")
status = say(group, "status").stdout
is_silent, left = session not in status and old not in status, files_with(sent, old)
verdict(
    is_silent and left,
    f"the old store has {sum(left.values())} erased reports, and `status` {'is silent' if is_silent else 'says so'}",
)
