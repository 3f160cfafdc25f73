"""An unsafe recovery gives history up. A restore is then given the present disks, and earlier copies of all five old ones.
It must bring that history back.

Control: no unsafe recovery comes before the restore."""

import sys

from group import noise, verdict
from history_rig import one_van_a_part
from restore_rig import wait_for
from sources_rig import CONTROL, Group, begin_unsafe_recovery, destroy

group = Group([1] * 5).found()
sent = {name: noise(50, 100) for name in one_van_a_part(group)}
for name, lines in sent.items():
    group.report(name, lines) or sys.exit("set-up failed: no ack")
group.must("compact")
group.take_cold_copy()
destroy(group, 1, 2, 3)
if not CONTROL:
    recovery, log = begin_unsafe_recovery(group, [1, 2, 3])
    for site in "s1", "s2", "s3":
        group.add(site)
    wait_for("repair", lambda: recovery.poll() is not None, 120)
    group.await_health()
disks = [*map(group.data, group.servers), *(f"{group.root}/copy{it}" for it in range(1, 6))]
plan = f"{group.root}/plan.toml"
group.must_restore("--revoked", "/dev/null", "--trust-removed-disks", "--plan", plan, disks=disks)
left = {name: group.query(name, "--skip-lost") for name in sent}
if any(error for _, error in left.values()):
    sys.exit("set-up failed: a query with --skip-lost failed")
lost = sum(len(set(sent[name]) - set(left[name][0])) for name in sent)
verdict(lost, f"the restored group lacks {lost} of 150 reports that five sound copies of the disks have")
