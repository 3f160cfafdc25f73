"""A shard splits after a cold copy was taken, and the group goes back to that copy with `restore
--in-place`. It then runs on, healthy: it archives more reports, and revokes a vehicle. Later it is lost,
and restored from the archive. The backups of the two children that no longer exist are still there. The
new group must have every archived report, none of the abandoned history's in their place, and the
revocation.

Control: with `--no-split` it holds."""

import os
import shutil
import subprocess as sp
import sys
import time

from group import verdict
from previous_release import restores_in_place
from rig import Rig

restores_in_place()

group, everyone = Rig([1] * 5).found(), range(1, 6)
lake = f"{group.root}/lake"
os.mkdir(lake)
group.must("archive", "set", lake, "--after", "2s")
for van in ("van", "stolen"):
    group.must("enroll", van, "--home", "s1")


def send_and_archive(word, count):
    for van in ("van", "stolen"):
        group.send(van, [f"{word} {n}" for n in range(count)], 1)  # it may say that it was renumbered
    time.sleep(12)
    group.must("status", "--wait")


send_and_archive("copied", 5)
group.power_off(*everyone)
for server in everyone:
    sp.run(["cp", "-a", group.data(server), f"{group.root}/copy{server}"], check=True)
group.start(*everyone)
group.await_health()
if "--no-split" not in sys.argv:
    group.must("split", 0)
send_and_archive("lost", 5)

group.power_off(*everyone)
for server in everyone:
    shutil.rmtree(group.data(server))
    os.rename(f"{group.root}/copy{server}", group.data(server))
group.start(*everyone)
time.sleep(3)
group.must("restore", "--in-place", "--yes")
send_and_archive("restored", 10)
group.must("revoke", "stolen")
time.sleep(8)
before = group.must("query", "van").splitlines()
assert len(before) == 15, before

group.power_off(*everyone)
old, group.dir = group.dir, f"{group.root}/new"
restored = group.run("restore", "--old-dir", old, "--from", lake, "--yes")
print(restored.stdout or restored.stderr)
if restored.returncode:
    verdict(True, "the group cannot be restored from its archive")
for server in range(6, 11):
    group.tune(server)
    group.start(server)
group.must("bootstrap")
print(group.run("status", "--wait", "--timeout", "40s").stdout)
after = group.run("query", "van")
shutil.copytree(f"{old}/vehicles", f"{group.dir}/vehicles", dirs_exist_ok=True)
group.send("stolen", ["from the thief"], 1, patience=8)
thief_saved = "from the thief" in group.run("query", "stolen", "--last", 1).stdout
print("before:", before, "\nafter: ", after.stdout.splitlines(), after.stderr)
verdict(
    after.stdout.splitlines() != before or thief_saved,
    f"a query exits {after.returncode} with {sum(line in before for line in after.stdout.splitlines())} of the 15 archived reports, and the revoked vehicle {'saves reports' if thief_saved else 'is refused'}",
)
