"""A group with no archive goes back to its cold copy twice, the second time with the copy of the authority's folder
that was made with it. So both histories open in one series, or with `rekey` the lost one opens in a later series. Two
servers then boot on the lost history's disks: 6, which only that history added, and 5, which the restored group lists.
The restored servers must go on as they were, and server 5 must stop.

Without the fix, the histories' random ids decided which one prevailed. With `rekey` the lost one always did.
With `roll` the lost history has a later root, which the copy of the folder has missed. The earlier root's word
cannot stop server 5, since a thief may have that root. It must do no harm, and stop once the roll has been repeated.
With `roll-first` that root also opened the lost history, which no roll then outranks. Server 5 must still do no harm."""

import os
import shutil
import sys

from erasure_rig import until
from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place(times=2)

RESTORED = [1, 2, 3, 4]

group = Fleet([1] * 5).found()
group.enroll("van")
assert group.report("van", ["copied"], patience=60)
group.take_cold_copy()
kept = group.copy_folder("kept")
ROLL = ("root", "roll", f"{kept}/successor/root-1.key", "--next", f"{group.root}/root-2.key")


def restore():
    group.return_to_cold_copy()
    group.must("restore", "--in-place", "--yes", "--revoked", "/dev/null")


def stopped():
    return [it for it in RESTORED if group.servers[it].poll() is not None]


def harm():
    if stopped():
        return f"restored servers {stopped()} have stopped"
    listed = [it["id"] for it in group.status().get("servers", [])]
    return 6 in listed and f"the group has taken the lost layout: {listed}"


if "rekey" in sys.argv:
    group.must("rekey", "--fresh")
if "roll-first" in sys.argv:
    group.must(*ROLL)
restore()
group.add("s1")
group.await_health()
if "roll" in sys.argv:
    group.must(*ROLL)
    group.await_health()
group.power_off(5, 6)
os.rename(group.data(5), f"{group.root}/lost5")
shutil.rmtree(f"{group.dir}/authority")
shutil.copytree(f"{kept}/authority", f"{group.dir}/authority")
restore()
group.enroll("new")
assert group.report("new", ["restored"], patience=60)
group.await_health()

group.start(6)
if why := until(harm, 10):
    verdict(True, f"with server 6, {why}")
group.power_off(5)
os.rename(group.data(5), f"{group.root}/restored5")
os.rename(f"{group.root}/lost5", group.data(5))
group.start(5)
if {"roll", "roll-first"} & set(sys.argv):
    if why := until(harm, 10):
        verdict(True, f"with server 5, {why}")
    if group.run_from(group.dir, *ROLL, timeout=90).returncode:
        verdict(True, "the roll could not be repeated")
if "roll-first" in sys.argv:
    why = until(harm, 10)
    is_served = group.report("new", ["later"], patience=60)
    verdict(why or not is_served, f"after the roll, {why or 'no harm'}; acknowledged: {is_served}")
until(lambda: group.servers[5].poll() or stopped(), 60)
if why := until(harm, 3) or (not group.servers[5].poll() and "it runs on"):
    verdict(True, f"with server 5, {why}")
said = open(f"{group.root}/server5.log").read().splitlines()[-1]

group.kill(5, 6)
os.rename(group.data(5), f"{group.root}/aside")
os.rename(f"{group.root}/restored5", group.data(5))
group.start(5)
group.await_health()
is_served = group.report("new", ["later"], patience=60)
answers = [group.query(it)[0] for it in ("van", "new")]
verdict(
    not ("aside" in said and is_served and answers == [["copied"], ["restored", "later"]]),
    f"server 5 said {said!r}; queries give {answers}",
)
