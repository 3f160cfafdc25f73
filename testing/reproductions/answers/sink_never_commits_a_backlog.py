"""The brokers take 1 MB/s, as under a producer's quota, and 20 MB of reports are waiting. The sink must commit them, and not
send the same transaction again and again."""

import collections
import re
import threading
import time

from broker_relay import END_TRANSACTION, INIT_PRODUCER, PRODUCE, Relay
from group import need, noise, verdict
from readers_rig import Kafka
from stores_rig import Fleet, until

BYTES_PER_S, REPORTS = 10**6, 20_000
link, uncommitted, totals = threading.Lock(), collections.Counter(), collections.Counter()


def watch(kind, request):
    """Counts the bytes of reports that are sent, and those in transactions that the sink asks to commit."""
    lane = (found := re.search(rb"reports-cursors-(\d+)", request[:100])) and found[1]
    if kind == PRODUCE and len(request) > 1000:
        with link:
            time.sleep(len(request) / BYTES_PER_S)
            uncommitted[lane] += len(request)
            totals["sent"] += len(request)
    elif kind == END_TRANSACTION and 1 in request[-2:]:
        totals["committed"] += uncommitted.pop(lane, 0)
    elif kind == INIT_PRODUCER:
        uncommitted.pop(lane, 0)


group = Fleet([2, 2, 1]).found().unmetered()
group.enroll("van")
need(group.send("van", noise(REPORTS), 1), "no ack")
kafka = Kafka(group)
kafka.sink("sink", brokers=Relay(kafka.broker, watch).address)
backlog = REPORTS * 1000
until(lambda: totals["committed"] >= backlog or totals["sent"] > 3 * backlog, 300)
verdict(totals["committed"] < backlog, f"of {backlog} bytes of reports: {dict(totals)}")
