"""Snapshots are taken. The group is started, moved to another store and paused at once. control: pause 8 s after the move."""

import glob
import sys
import time

from erasure_rig import until
from group import copy_live_store, verdict
from restore_rig import Fleet

g = Fleet([1] * 5).found().with_archive(after="1day")
for n in ("stolen", "van"):
    g.enroll(n)
    assert g.report(n, ["a1"], patience=90)
until(lambda: sum(map(bool, g.backups().values())) == 5, 120, "backups")
g.must("archive", "pause")
first = g.lake
second = copy_live_store(first, f"{g.root}/second")
g.await_health = lambda: time.sleep(0.3)
g.take_cold_copy(snapshot=True)
t = time.time()
until(lambda: not g.run("archive", "set", second).returncode, 60, "move")
print("moved", time.time() - t)
time.sleep(8 * ("control" in sys.argv))
g.must("archive", "pause")
print("paused", time.time() - t)
assert g.report("van", ["a2"], patience=60)
g.must("revoke", "stolen")
time.sleep(6)
print([len(glob.glob(f"{lake}/group-*/ranks/*")) for lake in (first, second)])
g.return_to_cold_copy()
if g.report("stolen", ["x"], patience=15):
    verdict(True, f"revoked van acknowledged; query {g.query('van')}")
verdict(False, g.status().get("condition"))
