"""Servers 4 and 5 are cut off, while the others save a report and a revocation. Two of those then lose their disks, and
the third boots on a snapshot. That is no blackout, since 4 and 5 have kept the time. The store has a later footprint,
so the shard must serve nobody, and `status` must say why."""

import os
import shutil
import time

from group import need, verdict
from restore_rig import Fleet
from rig import behind_proxies
from steps import until

LONG_SILENCE_S = 10

group = behind_proxies(Fleet([1] * 5), cuts_lose_what_is_sent=True).found().with_archive("1day")
for name in "van", "stolen":
    group.enroll(name)
need(group.report("van", ["copied"], patience=90), "the first report")
group.take_cold_copy(snapshot=True)

group.delay = lambda a, b: None if (a > 3) != (b > 3) else 0
need(group.report("van", ["lost"], patience=90), "the second report")
group.must("revoke", "stolen", timeout=300)  # It waits for a footprint.
group.power_off(1, 2, 3)
time.sleep(LONG_SILENCE_S)
for server in 1, 2, 3:
    shutil.rmtree(group.data(server))
os.rename(f"{group.root}/copy3", group.data(3))
group.delay = lambda a, b: 0
group.start(1, 2, 3)


def outcome():
    reports, error = group.query("van")
    if not error:
        verdict(True, f"a query gives {reports}")
    return "later backups or footprints" in str(group.status().get("advice"))


need(until(outcome, 180), "an answer, or advice")
is_served = group.report("stolen", ["x"], patience=5)
verdict(is_served or not outcome(), f"it is held up; the revoked van is served: {is_served}")
