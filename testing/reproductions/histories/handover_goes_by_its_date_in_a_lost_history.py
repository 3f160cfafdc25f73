"""An `erase --until` means what came before its date in any history, and nothing later, whatever the numbers.

A group is restored from early copies of its disks, and `erase --until` there finds only the seller's first report. The latest disks then
turn up. `left-behind/` and a second restore must have the buyer's reports, and none of the seller's, though those have higher numbers.

With `then-all`, a plain `erase` follows, which finds nothing more in that group. The buyer's reports must then be gone too."""

import glob
import os
import shutil
import sys
import time

import pyarrow.parquet

from group import need, verdict, wait_for
from restore_rig import Fleet
from steps import say

g = Fleet([1] * 5).found()
g.enroll("van")


def copy_disks(name):
    g.await_caught_up()
    g.kill(*(servers := list(g.servers)))
    copies = [shutil.copytree(g.data(it), f"{g.root}/{name}{it}") for it in servers]
    g.start(*servers)
    g.await_health()
    return copies


need(g.report("van", ["seller-1"]), "acks")
time.sleep(2)
early = copy_disks("early")
need(g.report("van", ["seller-2", "seller-3"]), "acks")
time.sleep(2)
sale = int(time.time() * 1000)
time.sleep(2)
need(g.report("van", wanted := ["buyer-1", "buyer-2"]), "acks")
late = copy_disks("late")
original, lost = g.copy_folder("original"), g.id

g.must_restore("--revoked", os.devnull, disks=early)
need(say(g, "erase", "van", "--until", sale, "--yes").returncode == 0, "the erasure")
if "then-all" in sys.argv:
    g.must("erase", "van", "--yes")
    wanted = []

say(g, "inspect", "--left-behind", *late)
files = glob.glob(f"{g.dir}/left-behind/*.parquet")
written = sorted(
    row["payload"].decode() for it in files for row in pyarrow.parquet.read_table(it).to_pylist()
)

again = "--revoked", os.devnull, "--group", lost, "--abandon-later-group", "--to", f"{g.root}/new-lake"
g.await_health = lambda: wait_for("answers", lambda: not g.query("van", "--skip-lost")[1])
g.must_restore(*again, disks=late, old_dir=original)
restored = g.query("van", "--skip-lost")[0]
verdict(
    written != wanted or restored != wanted, f"left-behind/ has {written}, and the second restore {restored}"
)
