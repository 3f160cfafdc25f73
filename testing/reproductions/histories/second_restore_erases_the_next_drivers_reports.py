"""docs/erasure.md: of reports that the group has lost, `--until` takes those with lower numbers, unless it says otherwise. P583, P212.

A van is sold, and the group is lost and restored from early copies of its disks. The buyer reports there, and `erase --until` the sale
takes the seller's reports. The latest disks then turn up. `inspect --left-behind` leaves out the buyer's reports that they have, and
a second restore from them erases those. With --control the copies have one of the buyer's reports.

With `last` they have one too, as their shard's last entry, and even that is erased. With `silent` the van has not reported since the
restore, and the command does not say that it takes them all."""

import glob
import os
import shutil
import sys
import time

import pyarrow.parquet

from group import need, verdict, wait_for
from restore_rig import Fleet
from steps import CONTROL, say

os.environ.pop("WRENFIELD_ENDINGS", None)  # The runner turns the list off.
g = Fleet([1] * 5).found()
shard = g.enroll("van")[:4]
other = next(name for name in (f"other-{n}" for n in range(99)) if g.enroll(name)[:4] == shard)


def report(*lines, van="van"):
    need(g.report(van, lines), "acks")


def copy_disks(name):
    g.await_caught_up()
    g.kill(*(servers := list(g.servers)))
    copies = [shutil.copytree(g.data(it), f"{g.root}/{name}{it}") for it in servers]
    g.start(*servers)
    g.await_health()
    return copies


report("seller-1", "seller-2")
time.sleep(2)
sale = int(time.time() * 1000)
time.sleep(2)
report("the rest of the fleet goes on", van=other)
bought = ["buyer-1", "buyer-2", "buyer-3"]
copied = int(CONTROL or "last" in sys.argv)
report(*bought[:copied])
if "last" not in sys.argv or CONTROL:
    time.sleep(2)
    report("and on", van=other)
early = copy_disks("early")
report(*bought[copied:])
late = copy_disks("late")
original, lost = g.copy_folder("original"), g.id

g.must_restore("--revoked", os.devnull, disks=early)
if "silent" not in sys.argv:
    report("buyer-in-the-new-group")
erased = say(g, "erase", "van", "--until", sale, "--yes")
need(
    erased.returncode == 0 and "whatever their dates" not in erased.stderr,
    "an erasure of only the earlier reports",
)

say(g, "inspect", "--left-behind", *late)
files = glob.glob(f"{g.dir}/left-behind/*.parquet")
kept = [row["payload"].decode() for it in files for row in pyarrow.parquet.read_table(it).to_pylist()]
kept += g.query("van", "--skip-lost")[0]
wrong = [f"left-behind/ lacks {lacks}"] if (lacks := [it for it in bought if it not in kept]) else []

again = "--revoked", os.devnull, "--group", lost, "--abandon-later-group", "--to", f"{g.root}/new-lake"
g.await_health = lambda: wait_for("answers", lambda: not g.query("van", "--skip-lost")[1])
g.must_restore(*again, disks=late, old_dir=original)
if (left := g.query("van", "--skip-lost")[0]) != bought:
    wrong.append(f"the second restore has {left}")
verdict(wrong, "; ".join(wrong) or "the buyer's reports were kept")
