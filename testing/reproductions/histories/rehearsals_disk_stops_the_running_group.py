"""A restore in place is rehearsed, and the real group goes on. Server 5 then starts on the disk that it had in the
rehearsal, as a thief's might, or a spare machine that finds a way in. The real servers must go on as they were.

empty: server 4 loses its disk, and hears from that one first. It must come back to the real group."""

import os
import signal
import sys

from erasure_rig import until
from group import verdict
from previous_release import restores_in_place
from reader import Reader
from restore_rig import Fleet, wait_for

restores_in_place(times=0)

ALL = [1, 2, 3, 4, 5]

group = Fleet([1] * 5).found()
group.enroll("van")
assert group.report("van", ["copied"], patience=60)
group.take_cold_copy()
spare = group.copy_folder("spare")


def history_at(server):
    try:
        return Reader(group, server).get("directory")[1].get("history")
    except OSError:
        return None


def swap_disks(servers, out, back):
    group.power_off(*servers)
    for it in servers:
        os.rename(group.data(it), f"{group.root}/{out}{it}")
        os.rename(f"{group.root}/{back}{it}", group.data(it))
    group.start(*servers)


def stopped():
    return [it for it in ALL[:4] if group.servers[it].poll() is not None]


swap_disks(ALL, "real", "copy")
wait_for("the spare machines", lambda: group.status().get("condition"))
said = group.run_from(spare, "restore", "--in-place", "--rehearse", "--yes", "--revoked", "/dev/null")
assert said.returncode == 0
rehearsal = until(lambda: history_at(5), 60, "the rehearsal's history")
swap_disks(ALL, "spare", "real")
group.migrate()
group.await_health()
assert group.report("van", ["real"], patience=60)

group.installed[5] = group.restorer  # Today's servers refuse a rehearsal's disk.
own = group.config
group.config = lambda it: own(it).replace(group.dir, spare) if it in group.installed else own(it)
swap_disks([5], "real", "spare")
wait_for("the spare machine", lambda: history_at(5) == rehearsal)
if until(stopped, 10):
    verdict(True, f"real servers {stopped()} have stopped")
if "empty" in sys.argv:
    for server in (1, 2, 3):  # This only settles who is heard first.
        group.servers[server].send_signal(signal.SIGSTOP)
    group.restart_empty(4)
    assert not until(lambda: history_at(4) == rehearsal, 10)
    for server in (1, 2, 3):
        group.servers[server].send_signal(signal.SIGCONT)
    if not until(lambda: history_at(4) == group.id, 60):
        verdict(True, "server 4 has not come back")
else:
    # A command with the root key must not carry the rehearsal in, either.
    if group.run_from(group.dir, "root", "roll", f"{group.dir}/successor/root-1.key", timeout=90).returncode:
        verdict(True, "the roll failed")

group.installed = {}
swap_disks([5], "spare", "real")
is_served = group.report("van", ["later"], patience=60)
group.await_health()
answer, histories = group.query("van")[0], {history_at(it) for it in ALL}
verdict(
    not (is_served and answer == ["copied", "real", "later"] and histories == {group.id}),
    f"a query gives {answer}, and the servers are of {histories}",
)
