"""P601: `inspect --left-behind` writes out every report that old disks have and the new group lacks. P583: an erasure covers no more than it did.

A van's shard splits, the van is sold, and `erase --until` takes the seller's reports. The group is restored from earlier copies of
its disks, and the latest disks then turn up. The file lacks the buyer's reports from between the sale and the erasure.

With `listed` nothing splits, and those disks are from just before the erasure, which only `endings.jsonl` has.
With --control nothing splits, and the disks have the erasure."""

import glob
import os
import shutil
import sys
import time

import pyarrow.parquet

from group import need, verdict
from restore_rig import Fleet
from steps import CONTROL, say

os.environ.pop("WRENFIELD_ENDINGS", None)  # The runner turns the list off.
g = Fleet([1] * 5).found()
shard = int(g.enroll("van")[:4], 16)


def report(*lines):
    need(g.report("van", lines), "acks")


def copy_disks(name):
    g.await_caught_up()
    g.kill(*(servers := list(g.servers)))
    copies = [shutil.copytree(g.data(it), f"{g.root}/{name}{it}") for it in servers]
    g.start(*servers)
    g.await_health()
    return copies


report("seller-1")
early = copy_disks("early")
report("seller-2")
is_listed = "listed" in sys.argv and not CONTROL
if not is_listed and not CONTROL:
    g.must("split", shard)
time.sleep(2)
sale = int(time.time() * 1000)
time.sleep(2)
report(*(bought := ["buyer-1", "buyer-2", "buyer-3"]))
late = is_listed and copy_disks("late")
need(say(g, "erase", "van", "--until", sale, "--yes").returncode == 0, "the erasure")
need(g.query("van")[0] == bought, "the erasure itself was wrong")
late = late or copy_disks("late")

g.must_restore("--revoked", os.devnull, disks=early)
say(g, "inspect", "--left-behind", *late)
files = glob.glob(f"{g.dir}/left-behind/*.parquet")
kept = [row["payload"].decode() for it in files for row in pyarrow.parquet.read_table(it).to_pylist()]
kept += g.query("van", "--skip-lost")[0]
verdict(
    sorted(kept) != bought,
    f"the new group and left-behind/ have {sorted(kept)}, and the old disks served {bought}",
)
