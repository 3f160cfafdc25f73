"""one_bad_bit_costs_a_whole_piece.py [two-disks]. No disk is lost. At one blackout three pieces of a
segment each have one flipped bit, far apart, so every byte of it still has four good pieces. Can it be
read? With `two-disks`, two disks are lost and a third has one flipped bit, near the end of its piece: then
only that page is beyond repair, and the vehicles' first hundred reports are not in it."""

import os
import shutil
import sys

from group import verdict
from history_rig import new_group, one_van_a_part, pieces, send_all
from rig import flip

group = new_group()
vans = one_van_a_part(group)
assert send_all(group, vans, 6000, patience=30)
group.must("compact")
group.await_health()
group.kill(1, 2, 3, 4, 5)
for server, place in {3: 0.9}.items() if "two-disks" in sys.argv else {1: 0.3, 2: 0.6, 3: 0.9}.items():
    (path,) = pieces(group, server)
    flip(path, int(os.path.getsize(path) * place))
for server in (1, 2) if "two-disks" in sys.argv else ():
    shutil.rmtree(group.data(server))
group.start(1, 2, 3, 4, 5)
group.run("status", "--wait", "--timeout", "30s")
counts = [len(group.run("query", van, "--server", 4, timeout=20).stdout.splitlines()) for van in vans]
print("reports given, of 6000 each:", counts, *group.status()["advice"][:3], sep="\n  ")
verdict(
    min(counts) < (100 if "two-disks" in sys.argv else 6000),
    f"of each vehicle's 6000 reports, queries gave {counts}",
)
