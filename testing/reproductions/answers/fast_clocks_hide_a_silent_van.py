"""A van saves its last report while every clock is a day fast, and the clocks are then put right. `vehicles --silent` must
list it.

Control: the clocks were right all along."""

import json
import time

from group import need, verdict, wait_for
from https import call
from restore_rig import Fleet
from steps import CONTROL

g = Fleet([1] * 5, shim=True).found()


def set_clocks(ahead_s: int) -> None:
    g.dial("clock", ahead_s, *g.servers)
    date = lambda: call(g, 1, "admin", "GET", "/v1/status")[1]["date"] or 0
    wait_for("the group's date to follow", lambda: abs(date() / 1000 - time.time() - ahead_s) < 60, 120)


def silent() -> set[str]:
    done = g.run("vehicles", "--silent", "2s", "--json")
    return {json.loads(it)["name"] for it in done.stdout.splitlines()}


for van, ahead_s in ("first", 0 if CONTROL else 86_400), ("second", 0):
    set_clocks(ahead_s)
    g.enroll(van)
    need(g.report(van, ["parked"], patience=90), "acks")
wait_for("the van that stopped later to be listed", lambda: "second" in silent())
verdict(g.must("vehicles", "--silent", "2s").count("in service") != 2, f"the silent are {silent()}")
