"""Bug 1344. A van misses the ack of a report, and so keeps it. The store loses that object, and the operator gives it up with
`unsafe-recover --history`. The group must not prove to the van that the report is saved, or the van erases the only copy.

With --restore the group is also restored before the van returns. With --control the store loses nothing."""

import glob
import os
import sys

from group import need, noise, verdict
from sources_rig import CONTROL, Group, say, send_and_miss_the_acks

group = Group([1] * 5).found().with_archive("1s")
group.enroll("van")
next(send_and_miss_the_acks(group, "van", held := noise(1, 900)))
group.await_archived()
if not CONTROL:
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
