"""NATS sends a message again on the same connection if no acknowledgement has come within 2 s. The group stalls for 12 s,
while the bridge has ten messages. Those copies must not be saved. One more of each may come as the connection ends."""

import time
from collections import Counter
from pathlib import Path

from group import Group, verdict, wait_for
from other_brokers import Nats

group = Group([2, 2, 1]).found()
broker, published = Nats(group, "van"), [f"m{n}" for n in range(12)]


def await_reports(wanted):
    wait_for(wanted, lambda: set(wanted) <= set(group.run("query", "van").stdout.split()), 180)


broker.bridge()
broker.publish("fleet/van/reports", published[0])
await_reports(published[:1])
with group.paused():
    for text in published[1:-1]:
        broker.publish("fleet/van/reports", text)
    time.sleep(12)
await_reports(published[:-1])
broker.publish("fleet/van/reports", published[-1])
await_reports(published)
saved = Counter(group.must("query", "van").split())
repeats, listed = saved.total() - len(published), Path(f"{broker.rejects}.doubtful").read_text().count("\n")
verdict(max(saved.values()) > 2 or repeats > listed, f"{repeats} are repeats, and {listed} are listed")
