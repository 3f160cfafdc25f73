"""Bug 1342. A group of 0.2.0 moves its archive, and is upgraded and finalised. No backup is renewed for that, so for up to
an hour a restore from the archive forgets the store that was left, and `erase --now` exits 0 while that has every report."""

import contextlib
import shutil
from pathlib import Path

from erasure_rig import files_with, secrets, send, until
from group import copy_live_store, need, verdict
from previous_release import previous
from sources_rig import Group, say


def backup_format(shard, name):
    """None if it has just been replaced."""
    with contextlib.suppress(FileNotFoundError):
        return Path(group.lake, f"group-{group.id}/backups/{shard}/{name}").read_bytes()[:4]


group = Group([1] * 5, binary=previous(release="0.2.0")).found().with_archive("1s")
group.enroll("van")
sent = send(group, "van", secrets(20))
group.await_archived()
group.must("archive", "pause")
first, group.lake = group.lake, copy_live_store(group.lake, f"{group.root}/second-lake")
group.with_archive("1day")
formats = lambda: {
    shard: {backup_format(shard, it) for it in names} for shard, names in group.backups().items()
}
earlier = set().union(*formats().values())
group.migrate(declares_wiped=False)
if not until(lambda: all(it - earlier - {None} for it in formats().values()), 120):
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
