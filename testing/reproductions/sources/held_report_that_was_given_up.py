"""Bug 1344. A van misses the ack of a report, and so keeps it. The store loses that object, and the operator gives it up with
`unsafe-recover --history`. The group must not prove to the van that the report is saved, or the van erases the only copy.

With --restore the group is also restored before the van returns. With --control the store loses nothing.
With --released (bug 1743), release 0.2.0 gives up files of the servers' instead, and today's restores that group.
With --unfinalised, today's servers give up those files in a group that is still on version 3."""

import glob
import os
import sys

from group import BINARY, need, noise, pieces_in, verdict
from previous_release import previous
from restore_rig import wait_for
from sources_rig import CONTROL, Group, say, send_and_miss_the_acks

UNFINALISED = "--unfinalised" in sys.argv
RELEASED = "--released" in sys.argv or UNFINALISED
group = Group(
    [1] * 5, binary=previous(release="0.3.0" if UNFINALISED else "0.2.0") if RELEASED else BINARY
).found()
group.enroll("van")
next(send_and_miss_the_acks(group, "van", held := noise(1, 900)))
if RELEASED:
    group.must("compact")
    group.await_health()
    group.stop()
    for it in pieces_in(f"{group.root}/data*/shards/0"):
        os.remove(it)
    if UNFINALISED:
        group.binary = BINARY
    group.start(1, 2, 3, 4, 5)
    wait_for(
        "the files to be given up", lambda: group.run("unsafe-recover", "--history", "--yes").returncode == 0
    )
    group.binary = BINARY
    if not UNFINALISED:
        group.must_restore("--revoked", "/dev/null")
else:
    group.with_archive("1s").await_archived()
if not CONTROL and not RELEASED:
    for it in glob.glob(f"{group.lake}/group-{group.id}/shard-0/*.parquet"):
        os.remove(it)
    group.query("van")
    group.give_up_objects()
if "--restore" in sys.argv:
    group.must_restore(disks=[])
say(group, "send", "van", "--to", group.addresses(1)[0], input="later\n").check_returncode()
left, error = group.query("van", "--skip-lost")
need(not error, error)
verdict(
    held[0] not in left,
    f"the van has erased its report as acknowledged, and the group has it: {held[0] in left}",
)
