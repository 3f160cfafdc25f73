"""docs/erasure.md: `erase --until` leaves the later results. P583: an entry of the list covers no more than its erasure did.

A van is sold, and does commands for its buyer. Its disks are copied, and `erase --until` then takes the seller's reports. A restore
from those copies repeats that erasure from `endings.jsonl`, and destroys the buyer's results too.

With `silent` the seller has a result as well, and the van has no report since the sale. With --control it has both.
With `undated` (bug 4421) the call is as `erase --until` makes it in a group on version 4."""

import base64
import json
import os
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
commands, is_silent = Results(g), "silent" in sys.argv and not CONTROL


def results():
    listed = map(json.loads, g.must("command", "status", "van", "--json").splitlines())
    return sorted(base64.b64decode(it["result"]).decode().strip() for it in listed if it.get("result"))


need(g.report("van", ["seller"]), "acks")
if is_silent or CONTROL:
    commands.carry_out("seller")
time.sleep(2)
sale = int(time.time() * 1000)
time.sleep(2)
commands.carry_out(*(bought := ["buyer-1", "buyer-2"]))
need(is_silent or g.report("van", ["buyer"]), "acks")
g.await_caught_up()
copies = commands.copy_disks()
if "undated" in sys.argv:
    body = {"below": 1, "commands_before_ms": 2}
    wait_for("the erasure", lambda: call(g, 1, "admin", "POST", f"/v1/sessions/{van}/erase", body)[0] == 200)
    g.must("confirm", "van")
else:
    need(say(g, "erase", "van", "--until", sale, "--yes").returncode == 0, "the erasure")
need(results() == bought, "the erasure itself was wrong")

g.must_restore("--revoked", os.devnull, disks=copies)
verdict(
    results() != bought,
    f"the restored group has the results {results()}, and the reports {g.query('van', '--skip-lost')[0]}",
)
