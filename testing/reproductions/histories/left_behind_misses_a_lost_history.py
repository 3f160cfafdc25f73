"""Bug 1644. An unsafe recovery gives up reports that only servers 1 to 3 had, and the group is later restored without their disks.
`inspect --left-behind` must fail on those disks, and on no other.

`tail`: the reports were never counted, and the van has since used their numbers again, and more."""

import sys

from group import need, pieces_in, verdict
from history_rig import one_van_a_part
from restore_rig import wait_for
from sources_rig import say
from survivors_rig import LOST, SURVIVORS, Survivors

group = Survivors()
vans = one_van_a_part(group)
if is_tail := "tail" in sys.argv:
    group.stop_the_survivors()
for van in vans:
    need(group.report(van, ["x1", "x2", "x3"], patience=90), "acks")
if not is_tail:
    group.must("compact")
    wait_for(
        "one piece on each disk",
        lambda: all(len(pieces_in(f"{group.data(it)}/shards/0")) == 1 for it in group.servers),
    )
    group.kill(*SURVIVORS)
group.lose_the_others()
group.recover_unsafely(None)
for van in vans:
    need(group.report(van, ["y1", "y2", "y3", "y4"], patience=90), "later acks")
group.restore_and_tidy(disks=[group.data(it) for it in range(4, 9)])
lacking = need({it for it in vans if "x1" not in group.query(it, "--skip-lost")[0]}, "nothing was lost")
checks = {it: say(group, "inspect", "--left-behind", f"{group.former}/data{it}") for it in range(1, 9)}
failed = {it for it, done in checks.items() if done.returncode}
named = {line.split(":")[0] for it in failed for line in checks[it].stdout.splitlines()}
verdict(
    lacking - named or failed - set(LOST), f"{lacking} lack reports; disks {failed} fail, and name {named}"
)
