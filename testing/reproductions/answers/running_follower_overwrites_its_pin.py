"""A follower's first page fails while the store is away, and it keeps running. Reports that are acknowledged
AFTER it began then expire. It must say "expired unread". With --control it is restarted, and does say so."""

import os
from pathlib import Path

from erasure_rig import until
from group import need, verdict
from readers_rig import Kafka, follow
from restore_rig import Fleet
from steps import CONTROL

g = Fleet([1] * 5).found().with_archive()
g.enroll("v1")
need(g.report("v1", ["old"], patience=60), "acks")
g.await_archived()
kafka = Kafka(g)
os.rename(g.lake, f"{g.lake}.away")
feed, sink = follow(g, "feed"), kafka.sink("first", "--share", "1/12")
until(lambda: all("still trying" in it.said() for it in (sink,)) and feed.said(), 120, "the first tries")
print("pinned:", Path(g.root, "feed.cursors").read_text().split())
if CONTROL:
    feed.terminate(), sink.terminate(), feed.wait(), sink.wait()
need(g.report("v1", ["b1", "b2"]), "acks")
g.run("compact", timeout=15)
until(lambda: False, 12)
g.must("retain", "5s", "--yes")
need(until(lambda: g.query("v1") == ([], 0), 90), "expiry")
g.must("retain", "1day", "--yes")
os.rename(f"{g.lake}.away", g.lake)
need(g.report("v1", ["c"]), "acks")
if CONTROL:
    feed, sink = follow(g, "feed"), kafka.sink("second", "--share", "1/12")
until(lambda: None not in (feed.poll(), sink.poll()) or "c" in feed.payloads() and kafka.records(), 240)
print(feed.said(), sink.said()[-300:], sep="\n")
verdict(
    not all(it.poll() and "expired unread" in it.said() for it in (feed, sink)),
    f"the feed's exit is {feed.poll()}, with {feed.payloads()}; the sink's is {sink.poll()}, with numbers {[it['seq'] for it in kafka.records()]}",
)
