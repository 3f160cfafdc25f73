"""Running servers are copied slowly: each shard's checkpoint, then (after a flush) its pieces, then (after an erasure) log/.
Every copied log has the erasure, so no erased report may come back. --control: the checkpoints are copied after the flush too."""

import shutil
import time

from group import need, noise, verdict
from sources_rig import CONTROL, Group

g = Group([1] * 5).found()
g.enroll("van"), g.enroll("other")
need(g.report("van", noise(20, 100)), "acks")
g.must("compact")
need(g.report("van", noise(20, 100)), "acks")
CONTROL and g.must("compact")
time.sleep(2)
copies = {it: f"{g.root}/copy{it}" for it in g.servers}


def copy(*but):
    for s, to in copies.items():
        g.copy_disk(s, to, without=["log", "*.partial", *but])


copy()
CONTROL or g.must("compact")
time.sleep(2)
copy("checkpoint*")
g.must("erase", "van", "--yes")
need(g.report("other", ["later"]), "acks")
time.sleep(2)
g.stop()
for s, to in copies.items():
    shutil.copytree(f"{g.data(s)}/log", f"{to}/log")
g.must_restore("--revoked", "/dev/null", disks=list(copies.values()))
left, error = g.query("van", "--skip-lost")
verdict(left, f"{len(left)} of 40 erased reports are back ({error})")
