"""After a blackout only the five servers of one log come back, and the cold copy is taken later. So most disks lack its
last era, and `restore --in-place` takes those five for a lost history's. Its advice, `--trust-later-disks`, must work."""

import os
import subprocess as sp

from erasure_rig import until
from group import verdict
from reader import Reader
from restore_rig import Fleet

RESTORE = ("restore", "--in-place", "--revoked", os.devnull, "--yes")

group = Fleet([3] * 4).found()
everyone = list(group.servers)
vans = [f"van{site}" for site in range(1, 5)]
for van in vans:
    group.enroll(van, f"s{van[-1]}")


def each_sends(line):
    return all(group.report(van, [line], patience=60) for van in vans)


def replicas(server):
    try:
        status, body = Reader(group, server).get("replicas")
    except OSError:
        return None
    return body if status == 200 else None


def eras(server):
    return set((replicas(server) or {"disk": {"eras": []}})["disk"]["eras"])


assert each_sends("copied")
until(lambda: all(map(eras, everyone)), 60, "an entry on every disk")
earlier = set().union(*map(eras, everyone))
logs = {it: [replica["log"] for replica in replicas(it)["replicas"]] for it in everyone}
few = [it for it in everyone if logs[1][-1] in logs[it]]
assert len(few) == 5

group.stop()
group.start(*few)
until(lambda: all(eras(it) - earlier for it in few), 90, "a new era")
group.stop()
group.copied, group.is_snapshot = everyone, False
for server in everyone:
    sp.run(["cp", "-a", group.data(server), f"{group.root}/copy{server}"], check=True)
group.start(*everyone)
group.await_health()
assert each_sends("lost")

group.return_to_cold_copy()
first = group.run_from(group.dir, *RESTORE, timeout=150)
if not first.returncode or "give --trust-later-disks" not in first.stderr:
    verdict(True, "restore did not advise the flag")
if group.run_from(group.dir, *RESTORE, "--trust-later-disks", timeout=150).returncode:
    verdict(True, "the advice did not work")
is_served = each_sends("restored")
group.await_health()
found = [group.query(van)[0] for van in vans]
stopped = [it for it in everyone if group.servers[it].poll() is not None]
verdict(
    not is_served or stopped or any(it != ["copied", "restored"] for it in found),
    f"queries give {found}, and servers {stopped} have stopped",
)
