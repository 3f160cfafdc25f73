"""A van reports, the disks go back to snapshots in which it has none, and it is then erased. A restore from both sides keeps
the first, and must not serve that report. With `again`, the snapshots have one that is erased already."""

import shutil
import sys

from group import need, verdict
from survivors_rig import Survivors

group = Survivors()
group.enroll("car")
if "again" in sys.argv:
    need(group.report("car", ["shared"], patience=90), "an ack")
    group.must("erase", "car", "--yes")
group.take_cold_copy(snapshot=True)
need(group.report("car", ["secret"], patience=90) and group.report("van", ["first"], patience=90), "acks")
group.outrank_the_next_fork()
group.stop()
first = [shutil.copytree(group.data(it), f"{group.root}/first{it}") for it in group.copied]
group.start(*group.copied)
group.return_to_cold_copy()
group.await_health()
group.must("erase", "car", "--yes")
group.restore_and_tidy(disks=[*first, *map(group.data, group.copied)])
need("first" in group.query("van", "--skip-lost")[0], "the first side was not kept")
verdict((left := group.query("car", "--skip-lost")) != ([], 0), f"the erased van has {left}")
