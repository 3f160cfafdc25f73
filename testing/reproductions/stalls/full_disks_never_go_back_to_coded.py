"""full_disks_never_go_back_to_coded.py [control]. A group that keeps five copies fills its disks and
refuses reports. The operator runs `redundancy coded`, which would free two thirds of every disk.
operating.md says that a nearly full disk still takes "a piece that will let a whole copy go". `control`
asks while the disks have a little over six reserves free."""

import sys
import time

from group import verdict
from history_rig import mib, new_group, one_van_a_part, pieces, send_all

group = new_group(capacity_mib=128, flush_bytes=256 << 10)
group.must("redundancy", "five-copies")
vans = one_van_a_part(group)
free_mib = lambda: min(server["disk"]["free_bytes"] for server in group.status()["servers"]) >> 20
while send_all(group, vans, 1000) and not ("control" in sys.argv and free_mib() < 62):
    pass
print(
    "MiB of history on each disk:",
    [mib(pieces(group, s)) for s in range(1, 6)],
    "free:",
    free_mib(),
    group.status()["condition"],
)
before = mib(pieces(group, 1))
group.must("redundancy", "coded")
deadline = time.time() + 75
while (after := mib(pieces(group, 1))) > before / 2 and time.time() < deadline:
    time.sleep(2)
is_acked, status = group.send(vans[0], ["next"], 1, 10), group.status()
print(status["condition"], *status["advice"], sep="\n  ")
verdict(
    after > before / 2,
    f"after `redundancy coded`, a disk's {before} MiB of history are {after} MiB, and a new report is {'' if is_acked else 'NOT '}acknowledged",
)
