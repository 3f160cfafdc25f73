"""A van reports in three batches, and the object that has the second is lost and given up. A query asks for a silence before
that batch. Its `end` must be the batch's first number, so that a reader who goes on from there is told of the loss."""

import time
from pathlib import Path

from group import need, verdict
from readers_rig import get
from restore_rig import Fleet

g = Fleet([1] * 5).found().with_archive()
session, objects, silences = g.enroll("van"), [], []
g.enroll("cab")
for _ in range(3):
    need(g.report("van", range(10), patience=90), "acks")
    time.sleep(1)
    silences.append(int(time.time() * 1000))
    time.sleep(1)
    need(g.report("cab", ["so the flush spans that silence"], patience=90), "an ack")
    g.await_archived()
    objects.append(set(Path(g.lake).rglob("*.parquet")))
for lost in need(objects[1] - objects[0], "the second batch's object"):
    lost.unlink(missing_ok=True)
for seq in range(10, 20):
    while get(g, f"sessions/{session}/reports?from={seq}&limit=1")[0] == 502:
        g.give_up_objects()

since = silences[0]
ask = lambda: get(g, f"sessions/{session}/reports?since_ms={since}&until_ms={since + 100}")
while ask()[0] == 502:
    g.give_up_objects()
status, page = ask()
need(status == 200 and not page["reports"], f"{status} {page}")
verdict(page["end"] != 10, f"the first report beyond the span is number 10, and `end` is {page['end']}")
