"""Four of five servers go back to snapshots, and follow server 3, which runs on. That is then `stopped`, or `emptied`.
`restore --in-place` must refuse, and work once its advice has been followed.

restarted: server 3 is emptied, and the snapshots are started again, so that their eras show nothing.
given-up: likewise, but the operator takes the refusal's other way, and gives up what the disks lack."""

import os
import shutil
import subprocess as sp
import sys

from erasure_rig import until
from group import is_refused, verdict
from reader import Reader
from restore_rig import Fleet

MODE = sys.argv[1]
BACK = [1, 2, 4, 5]

group = Fleet([1] * 5).found()
vans = [f"van{site}" for site in range(1, 6)]
for van in vans:
    group.enroll(van, f"s{van[-1]}")


def each_sends(line):
    return all(group.report(van, [line], patience=60) for van in vans)


def disk(server):
    try:
        status, body = Reader(group, server).get("replicas")
    except OSError:
        return {}
    return body["disk"] if status == 200 else {}


def restore():
    return group.run_from(group.dir, "restore", "--in-place", "--revoked", os.devnull, "--yes", timeout=150)


assert each_sends("copied")
group.must("compact")
group.take_cold_copy(snapshot=True)
assert each_sends("lost")
group.must("compact")
until(lambda: disk(3).get("in_last_era_ms", 0) > 5000, 90, "the lost history to run for a while")

# Snapshots that are slow to hear from it could begin an era of their own.
for _ in range(5):
    lost_era = until(lambda: disk(3), 90, "server 3")["eras"][-1]
    group.power_off(*BACK)
    for server in BACK:
        shutil.rmtree(group.data(server))
        sp.run(["cp", "-a", f"{group.root}/copy{server}", group.data(server)], check=True)
        os.remove(f"{group.data(server)}/origin")
        os.link(f"{group.root}/copy{server}/origin", f"{group.data(server)}/origin")
    group.start(*BACK)
    until(
        lambda: all(disk(it).get("in_last_era_ms", 0) > 5000 for it in BACK),
        90,
        "the snapshots to follow server 3",
    )
    if until(lambda: disk(1), 90, "server 1")["eras"][-1] == lost_era:
        break
group.power_off(3)
shutil.rmtree(group.data(3))
if MODE == "emptied":
    group.start(3)
if MODE in ("restarted", "given-up"):
    group.power_off(*BACK)
    group.start(3, *BACK)
    until(lambda: all(disk(it).get("in_last_era_ms", 0) > 3000 for it in BACK), 90, "a new era")

expected, flags = ["copied", "restored"], []
if is_refused(restore(), "has reached the copies"):
    if MODE == "given-up":
        group.must("unsafe-recover", "--history", "--yes")
        expected, flags = ["restored"], ["--skip-lost"]
    else:
        group.return_to_cold_copy()
    if restore().returncode:
        verdict(True, "the advice did not work")
if not each_sends("restored"):
    verdict(True, "a report is not acknowledged")
for van in vans:
    if (found := group.query(van, *flags)) != (expected, 0):
        verdict(True, f"a query of {van} gives {found}")
verdict(False, "every report of the copy is there")
