"""Retention is raised after a cold copy. The copy's reports must outlive its shorter age after a restore.

snapshot: the copies are snapshots.
bare: there is no archive."""

import sys
import time

from group import verdict
from restore_rig import Fleet

AGE_S = 60
is_bare = "bare" in sys.argv
group = Fleet([1] * 5).found()
if not is_bare:
    group.with_archive()
group.enroll("van")
group.must("retain", f"{AGE_S}s", "--yes")
began = time.monotonic()
assert group.report("van", ["a1", "a2"])
group.must("compact")
group.take_cold_copy(snapshot="snapshot" in sys.argv)
group.must("retain", "30days")
if time.monotonic() - began > AGE_S - 5 and group.query("van")[0] != ["a1", "a2"]:
    verdict(
        False, "this machine is too slow to tell, since the reports expired before the retention was raised"
    )
if not is_bare:
    group.await_backups()

group.return_to_cold_copy()
options = ["--revoked", "/dev/null"] if is_bare else []
assert not group.run_from(group.dir, "restore", "--in-place", "--yes", *options).returncode
group.await_health()
# A blackout ages nothing, so the group must run for that long.
time.sleep(AGE_S + 10)
reports, kept = group.query("van"), group.must("retain").strip()
wanted = "for ever" if is_bare else "30 days"
verdict(reports[0] != ["a1", "a2"] or wanted not in kept, f"the van has {reports}, and {kept}")
