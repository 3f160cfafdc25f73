"""Retention is set to an hour through a server whose link to the control group's leader lags, and is then turned off.
The first copy of the first command arrives after both have returned. With `control`, the lag is waited out."""

import sys
import time

import https
from group import Group, verdict
from rig import behind_proxies
from stores_rig import until

group = behind_proxies(Group([2, 2, 1])).found()


def retain(via, age_s):
    return https.call(group, via, "admin", "PUT", "/v1/retention", {"age_s": age_s})


group.must("retain", "1h", "--yes")  # The root's mandate then lets an admin set that age.
until(lambda: retain(1, None) == (200, {"waiting_for": []}), 60, "retention to be off")
kept = []
for leader in group.servers:
    via = leader % 5 + 1
    group.delay = lambda a, b, link=(via, leader): 1.8 if (a, b) == link else 0
    assert retain(via, 3600)[0] != 409
    time.sleep(3 * ("control" in sys.argv))
    for _ in range(600):
        if retain(leader, None) == (200, {"waiting_for": []}):
            break
        time.sleep(0.05)
    group.delay = lambda a, b: 0
    time.sleep(4)
    kept.append(https.call(group, leader, "admin", "GET", "/v1/directory")[1].get("retention"))
verdict(any(kept), f"retention after it was turned off: {kept}")
