"""Queues one command for a fleet of parked vehicles, and times that, and meanwhile the reports of a few that move.
The goal is a million in a minute, with p99 under 500 ms. Argument: how many vehicles."""

import sys
import time

from group import Group, verdict
from python_fleet import Fleet, enroll

count = int(sys.argv[1])
group = Group([2, 2, 2]).found()
group.must("credential", "issue", "sender", "dispatch")
with open(listing := f"{group.root}/fleet.csv", "w") as file:
    file.write("name,session\n")
    file.writelines(f"{it['name']},{it['session']}\n" for it in enroll(group, "parked", count))
# A shard's mailboxes hold about 120,000.
open_shards = lambda: [it["id"]["shard"] for it in group.status()["shards"] if it["role"] == "open"]
while count / len(shards := open_shards()) > 100_000:
    for shard in shards:
        group.must("split", shard, timeout=600)
group.await_health()

fleet = Fleet(group, 100)
time.sleep(5)


def p99_during(work):
    fleet.waits.clear()
    work()
    time.sleep(2)
    return sorted(fleet.waits)[len(fleet.waits) * 99 // 100] * 1000


def send():
    global took
    began = time.monotonic()
    print(group.must("command", "send", "--vehicles", listing, "--payload", "update", timeout=900))
    took = time.monotonic() - began


calm, busy = p99_during(lambda: time.sleep(5)), p99_during(send)
verdict(
    count / took < 1_000_000 / 60 or busy >= 500,
    f"{count} queued in {took:.1f} s, in {len(shards)} shards; reports' p99 was {busy:.0f} ms, and {calm:.0f} ms before",
)
