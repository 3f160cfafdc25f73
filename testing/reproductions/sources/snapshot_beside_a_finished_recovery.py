"""Two servers fall behind, and the other three are lost. An unsafe recovery gives up their last reports, and the group is then lost
before it saves anything. A restore that is given a snapshot of a lost server must keep those reports.

alone: the snapshot is the only disk, so only the store knows of the recovery.
commanded: the recovered group has taken a command, a new vehicle and a new key. The restore must keep those too.
reported: it has saved reports. The restore must keep those, write the snapshot's to a file, and not advise wiping it."""

import random
import sys

from group import need, verdict
from left_behind import reports_named_by
from moments import History
from sources_rig import begin_unsafe_recovery, destroy, is_acknowledged, tracker

group = History([1] * 5).begin(random.Random(1))
group.must("credential", "issue", "sender", "dispatch")
group.report_all()
with group.frozen():
    shared = list(group.sent)
group.kill(4, 5)
group.report_all()
group.snapshot()
destroy(group, 1, 2, 3)
group.start(4, 5)
recovery, _ = begin_unsafe_recovery(group, [1, 2, 3])
for site in "s1", "s2", "s3":
    group.add(site)
need(recovery.wait(900) == 0, "the unsafe recovery")
has_gone_on = "reported" in sys.argv
given_up = []
if has_gone_on:
    given_up, group.sent = [it.payload for it in group.sent[len(shared) :]], shared
    for van in group.vans:
        group.report(van, ["renumbered"], patience=120)
    group.report_all()
if "commanded" in sys.argv:
    group.must("command", "send", group.vans[0], "--payload", "lock")
    group.enroll("newcomer")
    old_key = tracker(group, group.vans[1])
    group.must("enroll", group.vans[1], "--replace")
    new_key = tracker(group, group.vans[1])
group.must("credential", "issue", "reader", "gone")
group.must("credential", "revoke", "gone")  # It waits for a backup of every shard.

disks = [f"{group.moments[0].folder}/disk1", *(map(group.data, [4, 5, 6]) if "alone" not in sys.argv else [])]
done = group.must_restore("--trust-removed-disks", "--plan", f"{group.root}/plan.toml", disks=disks)
said = done.stdout + done.stderr
left = {it for van in group.vans for it in group.query(van, "--skip-lost")[0]} - {"renumbered"}
written = sorted(payload for _, payload in reports_named_by(done, group.dir))
faults = {
    f"{len(left)} of {len(group.sent)} reports are kept": left != {it.payload for it in group.sent},
    "it misjudges whether there are two histories": ("two histories" in said) != has_gone_on,
    "the file has other reports than those given up": written != sorted(given_up),
    "it advises wiping the snapshot": has_gone_on and "wipe the old disks" in said,
}
if "commanded" in sys.argv:
    faults |= {
        "the command is lost": "held" not in group.must("command", "status", group.vans[0]),
        "the new vehicle is lost": "newcomer" not in group.must("vehicles"),
        "the old key works": is_acknowledged(group, old_key),
        "the new key is refused": not is_acknowledged(group, new_key, patience=60),
    }
faults = [what for what, is_so in faults.items() if is_so]
verdict(faults, "; ".join(faults) or "the restore keeps the snapshot's reports, or says that it cannot")
