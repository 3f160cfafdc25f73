"""Retention is raised after a cold copy. The copy's reports must outlive its shorter age after a restore.

snapshot: the copies are snapshots.
bare: there is no archive.
paused: the archive is paused first, so no backup has the raise."""

import os
import shutil
import sys
import time

from group import copy_live_store, need, verdict
from restore_rig import Fleet

AGE_S = 60
is_bare, is_paused = "bare" in sys.argv, "paused" in sys.argv
group = Fleet([1] * 5).found()
if not is_bare:
    group.with_archive()
group.enroll("van")
group.must("retain", f"{AGE_S}s", "--yes")
began = time.monotonic()
assert group.report("van", ["a1", "a2"])
group.must("compact")
group.take_cold_copy(snapshot="snapshot" in sys.argv)
if is_paused:
    group.await_backups()
    group.must("archive", "pause")
    # A pause makes one last backup, which may be late enough to have the raise. So the store is put back as it is now.
    earlier = f"{group.lake}-earlier"
    copy_live_store(group.lake, earlier)
group.must("retain", "30days")
if time.monotonic() - began > AGE_S - 5:
    need(group.query("van")[0] == ["a1", "a2"], "the reports expired before the retention was raised")
if not (is_bare or is_paused):
    group.await_backups()

if is_paused:
    group.lose_every_disk()
    shutil.rmtree(group.lake)
    os.rename(earlier, group.lake)
group.return_to_cold_copy()
options = ["--revoked", "/dev/null"] if is_bare else []
said = group.restore(*options)
assert not said.returncode
group.await_health()
# A blackout ages nothing, so the group must run for that long.
time.sleep(AGE_S + 10)
reports, kept = group.query("van"), group.must("retain").strip()
is_told = f"retain {AGE_S if is_bare or is_paused else 30 * 86400}s" in said.stdout
verdict(
    reports[0] != ["a1", "a2"] or "for ever" not in kept or not is_told,
    f"the van has {reports}, and {kept}; it was told how to set the last known age: {is_told}",
)
