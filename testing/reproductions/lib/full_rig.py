"""Sites of 2, 2 and 1. Another program fills server 5's disk until it is `full` (not with --control), and a van goes on reporting."""

import os
import sys
import time

import https
from group import need, noise
from machines import Machines


def one_full_disk() -> Machines:
    group = Machines([2, 2, 1])
    group.cap(200, 5)
    group.found().must("enroll", "van", "--home", "s2")
    free = https.call(group, 5, "admin", "GET", "/v1/counters")[1]["storage"]["disk"]["free_bytes"]
    group.filler = f"{group.data(5)}/filler"
    with open(group.filler, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, 1 if "--control" in sys.argv else free - 15 * 2**20)
    report_for(group, 12)
    print([(it["health"], (it["disk"] or {}).get("level")) for it in group.status()["servers"]])
    return group


def report_for(group: Machines, seconds: int) -> None:
    for _ in range(seconds * 2):
        need(group.send("van", noise(1, 100), 3), "an ack")
        time.sleep(0.5)
