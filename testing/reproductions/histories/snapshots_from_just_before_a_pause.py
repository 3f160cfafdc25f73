"""The stopped servers' disks are snapshotted. The group is started, its archive is paused at once, and it runs on. A van is
revoked. Back on the snapshots, the group must serve nobody.
control: the pause comes 8 s after the start."""

import sys
import time

from erasure_rig import until
from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive(after="1day")
for name in ("stolen", "van"):
    group.enroll(name)
    assert group.report(name, ["a1"], patience=90)
until(lambda: sum(map(bool, group.backups().values())) == 5, 120, "the first backups")
group.await_health = lambda: time.sleep(8 if "control" in sys.argv else 0.3)
group.take_cold_copy(snapshot=True)
until(lambda: not group.run("archive", "pause").returncode, 60, "the pause")
assert group.report("van", ["a2"], patience=120)
group.must("revoke", "stolen")

group.return_to_cold_copy()
if group.report("stolen", ["x"], patience=15):
    verdict(True, f"the revoked van is acknowledged, and a1 and a2 are read as {group.query('van')}")
verdict(False, f"the group is {group.status().get('condition')}")
