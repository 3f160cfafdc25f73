"""The sink and `feed --cursors` are first run while the store is away, and are stopped. Reports that come
AFTER that then expire. The next runs must say "expired unread". In the control, the store is there for the first runs."""

import os
from pathlib import Path

from erasure_rig import until
from group import need, verdict
from readers_rig import Kafka, follow
from restore_rig import Fleet
from sources_rig import CONTROL

g = Fleet([1] * 5).found().with_archive()
g.enroll("v1")  # Its reports are in the first part of a segment, as some always are in a real fleet.
need(g.report("v1", ["old"], patience=60), "acks")
g.await_archived()
kafka = Kafka(g)
if not CONTROL:
    os.rename(g.lake, f"{g.lake}.away")
feed, sink = follow(g, "feed"), kafka.sink("first")
cursors = Path(g.root, "feed.cursors")
until(lambda: cursors.exists() and "v1-0-0\n" not in cursors.read_text(), 60)
until(lambda: CONTROL or "still trying" in sink.said(), 120, "the sink's first try")
feed.terminate(), sink.terminate(), feed.wait(), sink.wait()
if not CONTROL:
    os.rename(f"{g.lake}.away", g.lake)
need(g.report("v1", ["b1", "b2"]), "acks")
g.must("compact")
g.must("retain", "5s", "--yes")
need(until(lambda: g.query("v1") == ([], 0), 90), "expiry")
g.must("retain", "1day", "--yes")
need(g.report("v1", ["c"]), "acks")
feed, sink = follow(g, "feed"), kafka.sink("second")
until(lambda: None not in (feed.poll(), sink.poll()), 90)
print(feed.said(), sink.said()[-300:], sep="\n")
verdict(
    None in (feed.poll(), sink.poll()),
    f"the feed's exit is {feed.poll()}, with {feed.payloads()}; the sink's is {sink.poll()}, with numbers {[it['seq'] for it in kafka.records()]}",
)
