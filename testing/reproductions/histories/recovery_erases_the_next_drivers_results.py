"""docs/erasure.md: `erase --until` leaves the later results. P583: repeating an erasure takes no more than it did.

A van does commands for its seller and then its buyer, and all five servers have the results. Two are down while `erase --until` takes
the seller's, and the other three are then lost. The unsafe recovery repeats the erasure, and destroys the buyer's results too.

With --control the two have the erasure."""

import base64
import json
import os
import subprocess as sp
import time

from group import need, verdict, wait_for
from restore_rig import Fleet
from results_rig import Results
from steps import CONTROL, say

os.environ.pop("WRENFIELD_ENDINGS", None)  # The runner turns the list off.
g = Fleet([1] * 5).found()
g.enroll("van")
commands = Results(g)


def results():
    listed = map(json.loads, g.must("command", "status", "van", "--json").splitlines())
    return sorted(base64.b64decode(it["result"]).decode().strip() for it in listed if it.get("result"))


need(g.report("van", ["seller"]), "acks")
commands.carry_out("seller")
time.sleep(2)
sale = int(time.time() * 1000)
time.sleep(2)
commands.carry_out(*(bought := ["buyer-1", "buyer-2"]))
need(g.report("van", ["buyer"]), "acks")
g.await_caught_up()
if not CONTROL:
    g.kill(4, 5)
need(say(g, "erase", "van", "--until", sale, "--yes").returncode == 0, "the erasure")
need(results() == bought, "the erasure itself was wrong")
g.await_caught_up()

g.kill(*g.servers)
g.start(4, 5)
g.await_answers(4, 5)
recovery = sp.Popen(g.command("unsafe-recover", 1, 2, 3, "--yes"), stdout=sp.PIPE, text=True)
need(any("waiting for repair" in line for line in recovery.stdout), "the recovery was refused")
for site in "s1", "s2", "s3":
    g.add(site)
need(recovery.wait(180) == 0, "the recovery")
wait_for("answers", lambda: not g.query("van", "--skip-lost")[1])
verdict(
    results() != bought,
    f"the van has the results {results()}, and the reports {g.query('van', '--skip-lost')[0]}",
)
