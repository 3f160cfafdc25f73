"""A site is added after a cold copy, and one of its vehicles is erased. The group goes back to the copy before
the purge, and the site is added again before any sweep, since the copy has the archive paused. The archive
then keeps the erased reports. Those of a second vehicle must stay, until that is erased too."""

import shutil

from erasure_rig import files_with, secrets, send, until
from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

group = Fleet([1] * 5).found().with_archive()
group.must("archive", "pause")
group.stop()
for server in (copied := range(1, 6)):
    shutil.copytree(group.data(server), f"{group.root}/copy{server}")
group.copied, group.is_snapshot = copied, False
group.start(*copied)
until(lambda: group.run("archive", "set", group.lake, "--after", "1s").returncode == 0, 90, "the archive")
group.await_health()
group.count += 1
group.must("add", "--site", "s6", "--location", "6,0", "--listen", ",".join(group.addresses(6)))
group.tune(6), group.start(6)
group.must("add", "--resume", 6)
group.await_health()
group.enroll("private", "s6"), group.enroll("other", "s6")
sent, kept = send(group, "private", secrets(10)), []
for _ in range(3):
    kept += send(group, "other", secrets(10))
    group.await_archived()
group.must("erase", "private", "--yes")
group.await_backups()

group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")
group.start(6)
group.must("add", "--resume", 6)
group.with_archive()
group.await_health()
until(lambda: not files_with(sent, group.lake), 60)
erased = list(files_with(sent, group.lake))
in_store = sum(bool(files_with([it], group.lake)) for it in kept)
is_purged = group.run("erase", "other", "--now", "--yes", timeout=120).returncode == 0
erased += files_with(kept, group.lake)
verdict(
    bool(erased) or in_store < len(kept) or not is_purged,
    f"the store kept {in_store} of {len(kept)} reports that nobody had erased; the second purge ended: {is_purged}; "
    f"erased reports are in {erased}",
)
