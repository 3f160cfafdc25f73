"""Spare machines are started on copies, and given commands before `restore --rehearse` has marked them. One real server
is then started on its spare disk, which nobody has edited. The real group must take nothing from it.

empty: that spare machine had no copy, and started on an empty disk.
snapshot: the spare disks are snapshots whose `origin` nobody has replaced, so nothing shows that they are copies.
restored: the copies are the real group after all. A revocation that succeeded must outlast their restart and restore.
abandoned: likewise, but only two are left, and the operator says so to `unsafe-recover`."""

import os
import shutil
import subprocess as sp
import sys

from erasure_rig import until
from group import is_refused, verdict
from https import call
from reader import Reader
from restore_rig import Fleet, wait_for

ALL = [1, 2, 3, 4, 5]
group = Fleet([1] * 5).found()
group.enroll("van")
assert group.report("van", ["copied"], patience=60)
are_snapshots = "snapshot" in sys.argv
group.take_cold_copy(are_snapshots)
spare = group.copy_folder("spare")
if "empty" in sys.argv:
    shutil.rmtree(f"{group.root}/copy5")
    os.mkdir(f"{group.root}/copy5")


def swap_disks(servers, out, back):
    group.power_off(*(it for it in servers if it in group.servers))
    for it in servers:
        os.rename(group.data(it), f"{group.root}/{out}{it}")
        os.rename(f"{group.root}/{back}{it}", group.data(it))
    group.start(*servers)


def readers_status(server):
    return Reader(group, server).get("vehicles")[0]


swap_disks(ALL, "real", "copy")
if are_snapshots:
    group.await_health()
else:
    wait_for("the spare machines", lambda: "restore --in-place" in str(group.status().get("advice")))
assert not group.run_from(spare, "credential", "revoke", "analyst").returncode
wait_for("spare server 5 to obey", lambda: readers_status(5) == 403)
if "restored" in sys.argv:
    keyless = group.copy_folder("keyless")
    shutil.rmtree(f"{keyless}/authority")
    if not is_refused(group.run_from(keyless, "credential", "revoke", "analyst"), "Repeat this after"):
        verdict(True, "a revocation that nothing has saved is reported as done")
    group.power_off(*ALL)
    group.start(*ALL)
    wait_for("the copies", lambda: "restore --in-place" in str(group.status().get("advice")))
    assert not group.run_from(spare, "restore", "--in-place", "--revoked", os.devnull, "--yes").returncode
    group.await_health()
    found = {readers_status(it) for it in ALL}, group.query("van")
    verdict(found != ({403}, (["copied"], 0)), f"the revoked reader and an admin's query get {found}")
group.power_off(1, 2, 3)
if not are_snapshots and not is_refused(
    group.run_from(spare, "unsafe-recover", 1, 2, 3, "--yes", "--server", 4), "copied disks"
):
    verdict(True, "the spare machines took an unsafe recovery")
if "abandoned" in sys.argv:
    command = group.command("unsafe-recover", 1, 2, 3, "--yes", "--server", 4, "--on-copies")
    recovery = sp.Popen(command, stdout=sp.PIPE, text=True)
    assert any("waiting for repair" in line for line in recovery.stdout)
    restore = sp.Popen(group.command("restore", "--in-place", "--revoked", os.devnull, "--yes"))
    for site in "s1", "s2", "s3":
        group.add(site)
    found = recovery.wait(600) or restore.wait(600), group.query("van", "--skip-lost")
    verdict(found != (0, (["copied"], 0)), f"the recovery and a query give {found}")

swap_disks(ALL, "spare", "real")
group.await_health()
swap_disks([5], "real", "spare")
until(lambda: readers_status(1) == 403 or group.status().get("condition") == "healthy", 120, "server 5")
statuses, answer = [readers_status(it) for it in ALL], group.query("van")
removed = call(group, 1, "admin", "GET", "/v1/directory")[1]["layout"]["removed"]
verdict(
    403 in statuses or removed or answer != (["copied"], 0),
    f"the real group's reader gets {statuses}, a query gives {answer}, and servers {removed} are removed",
)
