"""A site is added after a cold copy, and one of its vehicles is erased. The group goes back to the copy before
the purge. No shard has that site's prefix then, so nothing repeats the erasure, and the archive keeps the reports.

With the argument `retention` that shard's backups are gone too, and the reports expire instead."""

import shutil
import sys

from erasure_rig import files_with, secrets, send, until
from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

group = Fleet([1] * 5).found().with_archive()
group.take_cold_copy()
group.count += 1
group.must("add", "--site", "s6", "--location", "6,0", "--listen", ",".join(group.addresses(6)))
group.tune(6), group.start(6)
group.must("add", "--resume", 6)
group.await_health()
group.enroll("private", "s6")
sent = send(group, "private", secrets(10))
until(lambda: files_with(sent, group.lake), 90, "the reports to be archived")
group.must("erase", "private", "--yes")
group.await_backups()

group.return_to_cold_copy()
if "retention" in sys.argv:
    shutil.rmtree(f"{group.lake}/group-{group.id}/backups/5")
    group.must("restore", "--in-place", "--yes", "--revoked", "/dev/null")
    group.must("retain", "5s", "--yes")
else:
    group.must("restore", "--in-place", "--yes")
is_gone = until(lambda: not files_with(sent, group.lake), 90 if "retention" in sys.argv else 30)
verdict(not is_gone, f"objects that have the erased reports: {list(files_with(sent, group.lake))}")
