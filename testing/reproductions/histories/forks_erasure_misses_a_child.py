"""Bug 1802, the rest of 1641. After cold snapshots, a shard splits and a van reports. The disks then go
back to the snapshots unnoticed, and the van is erased and reports once more. A restore is given both
sides, and keeps the first. It must not serve the van's reports from before the erasure, even
those in the child.

With --control there is no split. With `silent`, the van makes no report after its erasure."""

import shutil
import sys

from group import need, verdict
from sources_rig import CONTROL, say
from survivors_rig import Survivors


def report(name, *lines):
    need(group.report(name, lines, patience=90), "acks")


group = Survivors()
group.enroll("witness")
group.take_cold_copy(snapshot=True)
if not CONTROL:
    group.must("split", 0)
    group.await_health()
report("van", "private1", "private2")
report("witness", "first")
group.outrank_the_next_fork()
group.stop()
first = [shutil.copytree(group.data(it), f"{group.root}/first{it}") for it in group.copied]
group.start(*group.copied)
group.return_to_cold_copy()
group.await_health()
report("van", "private3")
group.must("erase", "van", "--yes")
if "silent" not in sys.argv:
    report("van", "later")
report("witness", "second")
group.restore_and_tidy(disks=[*first, *map(group.data, group.copied)])
witness = group.query("witness", "--skip-lost")
need(witness == (["first"], 0), f"the witness has {witness}")
say(group, "inspect", "--left-behind", f"{group.former}/data1")
left = group.query("van", "--skip-lost")
verdict(left != ([], 0), f"the erased van has {left}")
