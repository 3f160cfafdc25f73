"""A reader has a day left. One server's clock jumps two days ahead. `feed --follow` and the sink must
go on, as they do for a reader with no expiry, which is the control."""

import time

from erasure_rig import until
from group import need, verdict
from readers_rig import Kafka, follow
from rig import Rig
from sources_rig import CONTROL, say

g = Rig([1] * 5, shim=True).found()
g.must("enroll", "van")
g.must(
    "credential",
    "issue",
    "reader",
    "acme",
    *([] if CONTROL else ["--expires", "1d"]),
    "--out",
    key := f"{g.root}/key",
)
kafka = Kafka(g)
feed, sink = follow(g, "feed", "--credentials", key), kafka.sink("sink", "--credentials", key)
need(g.send("van", range(10), via=2), "acks")
need(until(lambda: len(feed.payloads()) == len(kafka.records()) == 10, 60), "delivery")
g.dial("clock", 2 * 86400, 1)
time.sleep(8)
need(g.send("van", range(10), via=2), "acks")
until(lambda: feed.poll() is not None or len(feed.payloads()) == 20, 60)
until(lambda: sink.poll() is not None or len(kafka.records()) == 20, 60)
say(g, "query", "van", "--last", 1, "--credentials", key)
print(feed.said(), sink.said()[-300:], sep="\n")
exits = {"feed --follow": feed.poll(), "sink": sink.poll()}
verdict(any(exits.values()), f"with one wrong clock of five, the exits are {exits}")
