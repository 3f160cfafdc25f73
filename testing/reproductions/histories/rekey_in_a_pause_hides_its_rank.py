"""Snapshots are taken. The group is started and paused at once, as in bug 346. In the pause a van is revoked, there is a
`rekey --fresh`, and the servers are restarted. Back on the snapshots it must serve nobody. control: no rekey."""

import glob
import os
import sys
import time

from erasure_rig import until
from group import verdict
from restore_rig import Fleet

g = Fleet([1] * 5).found().with_archive(after="1day")
for n in ("stolen", "van"):
    g.enroll(n)
    assert g.report(n, ["a1"], patience=60)
until(lambda: sum(map(bool, g.backups().values())) == 5, 60, "backups")
print("checkpoints before any flush:", glob.glob(f"{g.data(1)}/shards/*/checkpoint"))
g.await_health = lambda: time.sleep(0.3)
g.take_cold_copy(snapshot=True)
before = g.backups()
until(lambda: not g.run("archive", "pause").returncode, 60, "the pause")
assert g.report("van", ["a2"], patience=60)
g.must("revoke", "stolen")
if "control" not in sys.argv:
    g.must("rekey", "--fresh")
if "norestart" not in sys.argv:
    time.sleep(2)
    s = list(g.servers)
    g.stop()
    g.start(*s)
assert g.report("van", ["a3"], patience=40)
time.sleep(6)
print(
    "race won:",
    before == g.backups(),
    g.backups(),
    {os.path.basename(p): open(p).read() for p in glob.glob(f"{g.lake}/group-*/ranks/*")},
)
g.return_to_cold_copy()
if g.report("stolen", ["x"], patience=12):
    verdict(True, f"the revoked van is acknowledged, and a1 a2 a3 are read as {g.query('van')}")
verdict(False, g.status().get("condition"))
