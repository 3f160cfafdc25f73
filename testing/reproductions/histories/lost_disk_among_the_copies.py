"""The group goes back to a cold copy, but server 3 keeps its disk of the lost history, and is up for the restore.
`restore --in-place` must refuse, name it, and work once its advice has been followed.

running: server 3 is never stopped. snapshot: the others' disks are snapshots.
down: server 3 is not started at all. With `removed`, it is gone for good."""

import os
import shutil
import subprocess as sp
import sys

from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet, wait_for

restores_in_place()

group = Fleet([1] * 5).found()
vans = [f"van{site}" for site in range(1, 6)]
for van in vans:
    group.enroll(van, f"s{van[-1]}")


def each_sends(line):
    return all(group.report(van, [line], patience=60) for van in vans)


def restore():
    return group.run("restore", "--in-place", "--revoked", os.devnull, "--yes", timeout=150)


def answers():
    return [group.query(van) for van in vans]


assert each_sends("copied")
group.must("compact")
group.take_cold_copy(snapshot="snapshot" in sys.argv)
assert each_sends("lost")
group.must("compact")

others = [1, 2, 4, 5]
group.power_off(*others, *[3] * ("running" not in sys.argv))
for server in others:
    shutil.rmtree(group.data(server))
    sp.run(["cp", "-a", f"{group.root}/copy{server}", group.data(server)], check=True)
    if group.is_snapshot:
        os.remove(f"{group.data(server)}/origin")
        os.link(f"{group.root}/copy{server}/origin", f"{group.data(server)}/origin")
group.start(*others, *[3] * ({"running", "down"}.isdisjoint(sys.argv)))
wait_for("the servers to start", lambda: group.status().get("condition"))

first = restore()
print(first.stdout, first.stderr)
if first.returncode == 0:
    verdict(True, f"the restore took in the lost history's disk, and queries give {answers()}")
if "server 3" not in first.stderr.splitlines()[-1]:
    verdict(True, f"restore failed, but said {first.stderr!r}")

if "removed" in sys.argv:
    removal = sp.Popen(group.command("remove", 3, "--yes"), stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
    said = next((line for line in removal.stdout if "waiting" in line), None)
    removal.kill()
    print(said)
elif "down" in sys.argv:
    shutil.rmtree(group.data(3))
    group.start(3)
else:
    group.return_to_cold_copy()
second = restore()
if second.returncode:
    verdict(True, f"the advice did not work: {second.stderr}")
assert each_sends("restored")
found = answers()
verdict(any(it[0] != ["copied", "restored"] for it in found), f"queries give {found}")
