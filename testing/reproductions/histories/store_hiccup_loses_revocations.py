"""Follows "Go back to a cold copy" to the letter, with snapshots, an archive, and no vehicle in reach
until the end. The archive's folder is mounted 3 s after the servers have started. The shards do not ask it
again, go on, and replace the backups that had the later revocations. `restore --disk` then says that
it has repeated them. Control: --mounted."""

import os
import sys
import time

from group import verdict
from restore_rig import Fleet

SITES = range(1, 6)
group = Fleet([1] * 5).found().with_archive()
for n in SITES:
    group.enroll(f"stolen{n}", f"s{n}")
group.take_cold_copy(snapshot=True)
for n in SITES:
    group.must("revoke", f"stolen{n}")
group.await_backups()

group.lose_every_disk()
if "--mounted" not in sys.argv:
    os.rename(group.lake, f"{group.lake}.unmounted")
began = time.monotonic()
group.return_to_cold_copy()
time.sleep(max(0, began + 3 - time.monotonic()))
if "--mounted" not in sys.argv:
    os.rename(f"{group.lake}.unmounted", group.lake)
time.sleep(60)  # The operator walks to the machine with the root key.
group.show("before the restore")
group.must_restore()
accepted = [n for n in SITES if group.report(f"stolen{n}", ["thief"], patience=4)]
verdict(accepted, f"{len(accepted)} of 5 revoked vehicles are accepted after the restore")
