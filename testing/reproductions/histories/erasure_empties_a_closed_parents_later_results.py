"""docs/erasure.md: `erase --until` leaves the later results, in any other history too.

A van does commands for its seller and its buyer, and the disks are copied. Its shard splits, and `erase --until` takes the seller's
result. The store then loses the children's backups. A restore from the parent's backup and the copies lacks the buyer's results too.

With --control there is no erasure."""

import base64
import glob
import json
import os
import shutil
import time

from group import need, verdict
from restore_rig import Fleet
from results_rig import Results
from steps import CONTROL, say

os.environ.pop("WRENFIELD_ENDINGS", None)  # The runner turns the list off.
g = Fleet([1] * 5).found().with_archive()
shard = int(g.enroll("van")[:4], 16)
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
copies = commands.copy_disks()
g.must("split", shard)
need(CONTROL or say(g, "erase", "van", "--until", sale, "--yes").returncode == 0, "the erasure")
need(results()[:2] == bought, "the erasure itself was wrong")
g.await_backups()

g.kill(*g.servers)
for folder in glob.glob(f"{g.lake}/group-*/backups/*"):
    if int(os.path.basename(folder)) > 4:
        shutil.rmtree(folder)
g.must_restore("--revoked", os.devnull, disks=copies)
verdict(results()[:2] != bought, f"the restored group has the results {results()}")
