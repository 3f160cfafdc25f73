"""A van misses the acks of two reports. The store loses the object that has the first, and keeps the second. The new
group must not prove to the van that both are saved, since the van has the only copy of the first.

Control: the store loses nothing."""

import glob
import os
import sys

from group import noise, verdict
from sources_rig import CONTROL, Group, say, send_and_miss_the_acks

group = Group([1] * 5).found().with_archive("1s")
group.enroll("van")
first, second = noise(2, 900)
saved = send_and_miss_the_acks(group, "van", [first, second])
next(saved)
group.await_archived()
objects = glob.glob(f"{group.lake}/group-{group.id}/shard-0/*.parquet")
next(saved)
group.await_archived()
group.power_off(*group.servers)
for it in [] if CONTROL else objects:
    os.remove(it)
group.must_restore(disks=[])
say(group, "send", "van", "--to", group.addresses(1)[0], input="later\n").check_returncode()
left, error = group.query("van", "--skip-lost")
error and sys.exit(f"set-up failed: {error}")
verdict(first not in left, f"the van has erased its first report, and the group has it: {first in left}")
