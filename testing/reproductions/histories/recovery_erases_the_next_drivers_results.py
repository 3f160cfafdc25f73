"""docs/erasure.md: `erase --until` leaves the later results. P583: repeating an erasure takes no more than it did.

A van does commands for its seller and then its buyer, and all five servers have the results. Two are down while `erase --until` takes
the seller's, and the other three are then lost. The unsafe recovery repeats the erasure, and destroys the buyer's results too.

With `undated` the call is as group version 4 had it. With `late` the seller has no result, and the list turns up only
afterwards, for `--repeat-endings`. With --control the two have the erasure."""

import base64
import json
import os
import subprocess as sp
import sys
import time

from group import need, verdict, wait_for
from https import call
from restore_rig import Fleet
from results_rig import Results
from steps import CONTROL, say

os.environ.pop("WRENFIELD_ENDINGS", None)  # The runner turns the list off.
g = Fleet([1] * 5).found()
van = g.enroll("van")
commands = Results(g)


def results():
    listed = map(json.loads, g.must("command", "status", "van", "--json").splitlines())
    return sorted(base64.b64decode(it["result"]).decode().strip() for it in listed if it.get("result"))


need(g.report("van", ["seller"]), "acks")
if "late" not in sys.argv:
    commands.carry_out("seller")
time.sleep(2)
sale = int(time.time() * 1000)
time.sleep(2)
commands.carry_out(*(bought := ["buyer-1", "buyer-2"]))
need(g.report("van", ["buyer"]), "acks")
g.await_caught_up()
if not CONTROL:
    g.kill(4, 5)
if "undated" in sys.argv:
    body = {"below": 1, "commands_before_ms": sale}
    erase = lambda: call(g, 1, "admin", "POST", f"/v1/sessions/{van}/erase", body)
    # With two servers down the call is in force, but never reports success.
    wait_for("the erasure", lambda: erase() and g.query("van")[0] == ["buyer"])
    g.must("confirm", "van")
else:
    need(say(g, "erase", "van", "--until", sale, "--yes").returncode == 0, "the erasure")
need(results() == bought, "the erasure itself was wrong")
g.await_caught_up()

g.kill(*g.servers)
g.start(4, 5)
g.await_answers(4, 5)
if "late" in sys.argv:
    os.rename(f"{g.dir}/endings.jsonl", f"{g.root}/mislaid")
recovery = sp.Popen(g.command("unsafe-recover", 1, 2, 3, "--yes"), stdout=sp.PIPE, text=True)
need(any("waiting for repair" in line for line in recovery.stdout), "the recovery was refused")
for site in "s1", "s2", "s3":
    g.add(site)
need(recovery.wait(180) == 0, "the recovery")
wait_for("answers", lambda: not g.query("van", "--skip-lost")[1])
if "late" in sys.argv:
    need(g.query("van", "--skip-lost")[0] == ["seller", "buyer"], "a group that lacks the erasure")
    os.rename(f"{g.root}/mislaid", f"{g.dir}/endings.jsonl")
    g.must("unsafe-recover", "--repeat-endings")
    need(g.query("van", "--skip-lost")[0] == ["buyer"], "the repeat")
verdict(
    results() != bought,
    f"the van has the results {results()}, and the reports {g.query('van', '--skip-lost')[0]}",
)
