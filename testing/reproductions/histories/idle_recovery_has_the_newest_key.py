"""A history that is later lost saves reports, and gives a van two new keys. After the unsafe recovery the operator gives it another,
and no report is saved. A restore that is also given the lost disks must accept only the newest key."""

from group import need, verdict
from sources_rig import is_acknowledged, tracker
from survivors_rig import Survivors

group = Survivors()
group.must("compact")
group.stop_the_survivors()
need(group.report("van", ["lost"], patience=90), "an ack")
for _ in range(2):
    group.must("enroll", "van", "--replace")
replaced = tracker(group, "van")
group.lose_the_others()
group.recover_unsafely(None)
group.must("enroll", "van", "--replace")
newest = tracker(group, "van")
group.restore_and_tidy("--trust-removed-disks", disks=[group.data(it) for it in range(1, 9)])
served = is_acknowledged(group, replaced), is_acknowledged(group, newest, patience=60)
verdict(served != (False, True), f"the replaced key and the newest are served: {served}")
