"""A group with no archive goes back to its cold copy twice, the second time with the copy of the authority's folder
that was made with it. Server 6, which only the lost history added, then boots, and is told nothing. Server 5 loses its
disk and starts empty, and hears from 6 before it hears from the others. It must not carry the lost history's layout and
series into the restored group.

rekey: the lost history opens in a later series. roll: it has a later root. control: server 6 stays off."""

import shutil
import signal
import sys

from erasure_rig import until
from group import verdict
from previous_release import restores_in_place
from reader import Reader
from restore_rig import Fleet

restores_in_place(times=2)

RESTORED = [1, 2, 3, 4]

group = Fleet([1] * 5).found()
group.enroll("van")
assert group.report("van", ["copied"], patience=60)
group.take_cold_copy()
kept = group.copy_folder("kept")


def restore():
    group.return_to_cold_copy()
    group.must("restore", "--in-place", "--yes", "--revoked", "/dev/null")


def lists_6(server):
    try:
        return "6" in Reader(group, server).get("directory")[1].get("layout", {}).get("members", {})
    except OSError:
        return False


def harm():
    if stopped := [it for it in RESTORED if group.servers[it].poll() is not None]:
        return f"restored servers {stopped} have stopped"
    return lists_6(1) and "the group has taken the lost layout"


if "rekey" in sys.argv:
    group.must("rekey", "--fresh")
restore()
group.add("s1")
group.await_health()
if "roll" in sys.argv:
    group.must("root", "roll", f"{group.dir}/successor/root-1.key")
    group.await_health()
group.power_off(6)
shutil.rmtree(f"{group.dir}/authority")
shutil.copytree(f"{kept}/authority", f"{group.dir}/authority")
restore()
group.enroll("new")
assert group.report("new", ["restored"], patience=60)
group.await_health()

if "control" not in sys.argv:
    group.start(6)
    until(lambda: lists_6(6), 30, "server 6")
for server in RESTORED:  # This only settles who is heard first.
    group.servers[server].send_signal(signal.SIGSTOP)
group.restart_empty(5)
print("server 5 has heard from 6:", until(lambda: lists_6(5), 60))
for server in RESTORED:
    group.servers[server].send_signal(signal.SIGCONT)
why = until(harm, 60)
if not why and not until(lambda: group.status().get("condition") == "healthy" and not lists_6(5), 120):
    why = "server 5 has not joined the restored group"
is_served = {it: group.report(it, ["later"], patience=20) for it in ("van", "new")}
group.show("at the end")
print("queries:", [group.query(it) for it in ("van", "new")], "server 5's exit:", group.servers[5].poll())
verdict(why or not all(is_served.values()), f"{why or 'the layout is as it was'}; acknowledged: {is_served}")
