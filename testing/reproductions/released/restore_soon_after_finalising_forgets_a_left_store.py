"""Bug 1342. A group of 0.2.0 moves its archive, and is upgraded and finalised. No backup is renewed for that, so for up to
an hour a restore from the archive forgets the store that was left, and `erase --now` exits 0 while that has every report."""

import shutil

from erasure_rig import files_with, secrets, send, until
from group import BINARY, copy_live_store, need, verdict
from previous_release import previous
from sources_rig import Group, say

group = Group([1] * 5, binary=previous(release="0.2.0")).found().with_archive("1s")
group.enroll("van")
sent = send(group, "van", secrets(20))
group.await_archived()
group.must("archive", "pause")
first, group.lake = group.lake, copy_live_store(group.lake, f"{group.root}/second-lake")
group.with_archive("1day")
group.binary = BINARY
group.install(BINARY)
group.await_health()
is_renewed = lambda: all(group.backups()[it] - seen[it] for it in seen)
# So that no backup is still due for the restarts.
for rate in 300, 301:
    seen = group.backups()
    group.must("quota", "--reports-per-s", rate)
    until(is_renewed, 120, "backups")
seen = group.backups()
say(group, "upgrade", "--finalise").check_returncode()
if not until(is_renewed, 120):
    verdict(True, "no backup was renewed")
old = group.id
group.must_restore(disks=[])
shutil.rmtree(group.former)
group.must("declare-wiped", 1, 2, 3, 4, 5)
shutil.rmtree(f"{group.lake}/group-{old}")
done = say(group, "erase", "van", "--yes", "--now", timeout=150)
need(done.returncode == 0 or "declare-wiped --" in done.stderr, "the erasure failed for another reason")
left = files_with(sent, first)
verdict(
    done.returncode == 0 and left,
    f"`erase --now` exited {done.returncode}, and the store that was left has {sum(left.values())} of 20 reports",
)
