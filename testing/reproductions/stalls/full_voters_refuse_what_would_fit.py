"""Two disks are full, with 1.5 reserves free, and miss 1,500 reports. Then the shard's leader is killed, so its successor
needs both to catch up. That fits, so reads must go on.

With `much` they miss more than fits, and a third server comes back empty. Three have room, so acks should go on."""

import os
import sys

from group import need, noise, verdict
from https import call
from rig import Rig
from stores_rig import until

RESERVE = 5 * 2**20
group = Rig([2, 2, 1])
group.cap(100, 4, 5)
group.found().must("enroll", "van", "--home", "s1")
need(group.send("van", ["first"], via=1, patience=90), "no ack")


def free_on(server):
    return call(group, server, "admin", "GET", "/v1/counters")[1]["storage"]["disk"]["free_bytes"]


for server in 4, 5:
    with open(f"{group.data(server)}/filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, free_on(server) - 3 * RESERVE // 2)
until(lambda: max(free_on(4), free_on(5)) < 2 * RESERVE, 60, "the disks to be full")
need(
    group.send("van", noise(20_000 if "much" in sys.argv else 1500), via=1, patience=90),
    "no acks beside two full disks",
)
if "much" in sys.argv:
    group.power_off(3)
    group.restart_empty(3)
    is_acknowledged = group.send("van", ["after"], via=1, patience=20)
    verdict(not is_acknowledged, f"with all five up, acknowledged is {is_acknowledged}")
group.kill(1)
count = until(lambda: group.count_reports("van", 2), 90)
verdict(count != 1501, f"a query gave {count}")
