"""The group goes back to a cold copy, but some servers keep their disks of the lost history, and the others have
followed them by the time of the restore. `restore --in-place` must refuse, name them, and work once its advice has been
followed.

running: the others' disks are snapshots, and server 3 is never stopped.
twice: the others' disks are snapshots, and server 3 is started twice among them.
wide: of twelve servers, only three that share a shard are put back.
two: only two of five are put back. That needs no restore, so the command may go on, but must lose nothing."""

import os
import re
import shutil
import subprocess as sp
import sys

from erasure_rig import until
from group import verdict
from reader import Reader
from restore_rig import Fleet

MODE = sys.argv[1]
SITES = [3] * 4 if MODE == "wide" else [1] * 5

group = Fleet(SITES).found()
ALL = list(group.servers)
KEPT = [3, 4, 5] if MODE == "two" else [3]
if MODE == "wide":
    logs = {it: [one["log"] for one in Reader(group, it).get("replicas")[1]["replicas"]] for it in ALL}
    KEPT = set(ALL) - set([it for it in ALL if logs[1][-1] in logs[it]][:3])
vans = [f"van{site + 1}" for site in range(len(SITES))]
for van in vans:
    group.enroll(van, f"s{van[-1]}")


def each_sends(line):
    return all(group.report(van, [line], patience=60) for van in vans)


def last_era(server):
    try:
        status, body = Reader(group, server).get("replicas")
    except OSError:
        return None
    return status == 200 and body["disk"]["eras"][-1]


def await_one_era(after):
    def is_shared():
        eras = set(map(last_era, KEPT if MODE == "wide" else ALL))
        return len(eras) == 1 and all(eras) and eras != {after}

    until(is_shared, 90, "the servers to share an era")


def restore():
    return group.run_from(group.dir, "restore", "--in-place", "--revoked", os.devnull, "--yes", timeout=150)


assert each_sends("copied")
group.must("compact")
group.take_cold_copy(snapshot=MODE in ("running", "twice"))
assert each_sends("lost")
group.must("compact")

lost_era = last_era(min(KEPT))
down = [it for it in ALL if MODE != "running" or it not in KEPT]
group.power_off(*down)
for server in set(ALL) - set(KEPT):
    shutil.rmtree(group.data(server))
    sp.run(["cp", "-a", f"{group.root}/copy{server}", group.data(server)], check=True)
    if group.is_snapshot:
        os.remove(f"{group.data(server)}/origin")
        os.link(f"{group.root}/copy{server}/origin", f"{group.data(server)}/origin")
group.start(*down)
await_one_era(after=MODE != "running" and lost_era)
if MODE == "twice":
    group.power_off(3)
    group.start(3)
    await_one_era(after=lost_era)

said, expected = restore(), ["copied", "lost", "restored"]
if said.returncode:
    if not re.search(rf"after the cold copy on servers? {min(KEPT)}\b", said.stderr):
        verdict(True, "restore failed without naming a lost disk")
    group.return_to_cold_copy()
    if restore().returncode:
        verdict(True, "the advice did not work")
    expected.remove("lost")
is_served = each_sends("restored")
found = [group.query(van) for van in vans]
verdict(
    not is_served or any(it[0] != expected for it in found),
    f"acknowledged: {is_served}; queries give {found}",
)
