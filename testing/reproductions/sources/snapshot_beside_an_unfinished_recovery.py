"""Two servers fall behind, and the other three are lost. An unsafe recovery cuts the two logs, and waits for more servers.
A restore from those two disks and a snapshot of a lost one must keep the reports that only the snapshot has."""

import random

from group import verdict
from moments import History

group = History([1] * 5).begin(random.Random(1))
group.report_all()
group.begin_a_recovery(has_cut=True)
disks = [group.data(4), group.data(5), f"{group.moments[0].folder}/disk1"]
group.must_restore("--trust-removed-disks", "--plan", f"{group.root}/plan.toml", disks=disks)
left = {it for van in group.vans for it in group.query(van, "--skip-lost")[0]}
verdict(left != {it.payload for it in group.sent}, f"{len(left)} of {len(group.sent)} reports are kept")
