"""While two of five servers are down, the group is given its first store, and archives its history. The other three then
lose their disks, so the unsafe recovery forgets that store. The advice of `archive set` must bring every report back.

Control: the store is set before the two servers go down."""

import sys
import time

from group import noise, pieces_in, verdict
from history_rig import one_van_a_part
from restore_rig import wait_for
from sources_rig import CONTROL, Group, begin_unsafe_recovery, destroy, is_acknowledged, say, tracker

group = Group([1] * 5).found()
sent = {name: noise(50, 100) for name in one_van_a_part(group)}
for name, lines in sent.items():
    group.report(name, lines) or sys.exit("set-up failed: no ack")
group.enroll("stolen")
group.must("compact")
CONTROL and group.with_archive("1day")
group.await_caught_up()
time.sleep(2)
group.kill(4, 5)
time.sleep(3)
# The folder that sets the store notes it, and would hold up the unsafe recovery.
own, group.dir = group.dir, group.copy_folder("other")
group.with_archive("1s")
group.dir = own
wait_for("archiving", lambda: not any(pieces_in(f"{group.data(it)}/shards/*") for it in group.servers))
group.await_backups()
group.must("revoke", "stolen")
destroy(group, 1, 2, 3)
group.start(4, 5)
group.await_answers(4, 5)
recovery, log = begin_unsafe_recovery(group, [1, 2, 3])
for site in "s1", "s2", "s3":
    group.add(site)
wait_for("repair", lambda: recovery.poll() is not None, 120)
for name, lines in sent.items():
    lines.append("after-the-recovery")
    group.report(name, lines[-1:]) or sys.exit("set-up failed: the shard does not serve")
done = say(group, "archive", "set", group.lake, "--after", "1s")
if done.returncode:
    "wrenfield restore" in done.stderr or sys.exit("set-up failed: `archive set`")
    if "--disk" not in done.stderr:
        verdict(True, "the advice would lose every report since the recovery")
    group.must_restore("--plan", f"{group.root}/plan.toml")
if is_acknowledged(group, tracker(group, "stolen")):
    verdict(True, "a van that only the backup has as revoked is served")


def count_lost():
    left = {name: group.query(name, "--skip-lost") for name in sent}
    if not any(error for _, error in left.values()):
        return sum(len(set(sent[name]) - set(left[name][0])) for name in sent)


deadline = time.monotonic() + 40  # For a salvage.
while (lost := count_lost()) != 0 and time.monotonic() < deadline:
    time.sleep(2)
lost is None and sys.exit("set-up failed: a query with --skip-lost failed")
verdict(
    lost,
    f"having followed the commands' advice, the group lacks {lost} of 153 reports, though the store has lost nothing",
)
