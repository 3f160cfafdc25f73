"""After a cold copy of the disks and the folder, the archive is paused, the root is rolled and the group restarted. It goes back to
the copy, is restored in place, and its archive is resumed. Later it goes back to snapshots from while it was not paused.
It must serve nobody. control: the lost history's ranks are deleted after the restore."""

import glob
import os
import shutil
import sys
import time

from erasure_rig import until
from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

g = Fleet([1] * 5).found().with_archive(after="1day")
for n in ("stolen", "van"):
    g.enroll(n)
until(lambda: sum(map(bool, g.backups().values())) == 5, 120, "backups")
ranks = lambda: {os.path.basename(p): open(p).read() for p in glob.glob(f"{g.lake}/group-*/ranks/*")}

g.await_health = lambda: time.sleep(4)
g.take_cold_copy()
old = g.copy_folder("old")
g.must("archive", "pause")
g.must("root", "roll", f"{g.dir}/successor/root-1.key")
s = list(g.servers)
g.power_off(*s)
g.start(*s)
time.sleep(6)
print("ranks", ranks(), flush=True)
g.return_to_cold_copy()
g.dir = old
time.sleep(2)
restore = ("restore", "--in-place", "--yes", "--revoked", "/dev/null")
print(g.must(*restore))
g.with_archive(after="1day")
if "control" in sys.argv:
    shutil.rmtree(f"{g.lake}/group-{g.id}/ranks", ignore_errors=True)
assert g.report("van", ["a1"], patience=40)
time.sleep(3)
for it in g.copied:
    shutil.rmtree(f"{g.root}/copy{it}")
g.take_cold_copy(snapshot=True)
if not g.report("van", ["a2"], patience=20):
    verdict(True, "a sound group stops after a blackout: " + g.run("status").stdout)
g.must("revoke", "stolen")
time.sleep(4)
print("ranks", ranks(), "\nbackups", g.backups(), flush=True)
g.return_to_cold_copy()
if g.report("stolen", ["x"], patience=12):
    verdict(True, f"revoked van acknowledged; a1 and a2 read as {g.query('van')}")
verdict(False, g.status().get("condition"))
