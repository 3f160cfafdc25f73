"""docs/erasure.md: an erasure covers the commands that are held, and `--repeat-endings` puts each entry of the list in force.

All five servers have a seller's queued command. Two are down while the van is revoked, which holds that command, and `erase --until`
destroys it. The other three are lost, and the list turns up only after the recovery. `--repeat-endings` succeeds, and the command is back.

With `all` it is a plain `erase`. With --control the recovery has the list."""

import json
import os
import subprocess as sp
import sys
import time

from group import need, verdict, wait_for
from restore_rig import Fleet
from results_rig import Results
from steps import CONTROL, say

os.environ.pop("WRENFIELD_ENDINGS", None)  # The runner turns the list off.
g = Fleet([1] * 5).found()
g.enroll("van")
sender = Results(g).sender


def commands():
    return [json.loads(it) for it in g.must("command", "status", "van", "--json").splitlines()]


def states():
    return [it["state"] for it in commands()]


need(g.report("van", ["seller"]), "acks")
g.must("command", "send", "van", "--key", "k", "--payload", "the-sellers", "--new", "--credentials", sender)
g.await_caught_up()
g.kill(4, 5)
need(say(g, "revoke", "van").returncode == 0 and states() == ["held"], "a held command")
time.sleep(2)
until = [] if "all" in sys.argv else ["--until", int(time.time() * 1000)]
time.sleep(1)
need(say(g, "erase", "van", *until, "--yes").returncode == 0, "the erasure")
need(states() == ["cancelled"], "the erasure itself was wrong")

g.kill(*g.servers)
g.start(4, 5)
g.await_answers(4, 5)
if not CONTROL:
    os.rename(f"{g.dir}/endings.jsonl", f"{g.root}/mislaid")
recovery = sp.Popen(g.command("unsafe-recover", 1, 2, 3, "--yes"), stdout=sp.PIPE, text=True)
need(any("waiting for repair" in line for line in recovery.stdout), "the recovery was refused")
for site in "s1", "s2", "s3":
    g.add(site)
need(recovery.wait(180) == 0, "the recovery")
wait_for("answers", lambda: not g.query("van", "--skip-lost")[1])
if not CONTROL:
    os.rename(f"{g.root}/mislaid", f"{g.dir}/endings.jsonl")
need(say(g, "unsafe-recover", "--repeat-endings").returncode == 0, "the repeat")
need(g.query("van", "--skip-lost")[0] == [], "the repeat to take the report")
verdict(states() not in (["cancelled"], ["abandoned"]), f"the erased command is now {states()}")
