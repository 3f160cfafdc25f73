"""Vans miss the acks of reports that are then flushed, and a restore's two disks lack some parts. The new group must
not prove to a van that its report is saved, since the van has the only copy.

Control: all five disks are given."""

import sys
import time

from group import noise, verdict
from history_rig import one_van_a_part
from sources_rig import CONTROL, Group, say, send_and_miss_the_acks

group = Group([1] * 5).found()
held = {name: noise(1, 900) for name in one_van_a_part(group)}
for name, lines in held.items():
    next(send_and_miss_the_acks(group, name, lines))
group.must("compact")
time.sleep(3)
group.must_restore("--revoked", "/dev/null", disks=[group.data(it) for it in range(1, 6 if CONTROL else 3)])
gone = []
for name, lines in held.items():
    say(group, "send", name, "--to", group.addresses(1)[0], input="later\n").check_returncode()
    left, error = group.query(name, "--skip-lost")
    error and sys.exit(f"set-up failed: {error}")
    gone += [name] * (lines[0] not in left)
verdict(
    gone, f"the new group acknowledged all that the vans held, and lacks the held report of {gone or 'none'}"
)
