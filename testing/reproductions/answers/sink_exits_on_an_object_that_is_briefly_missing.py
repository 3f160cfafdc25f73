"""An archived object is missing for a while, and is put back as the guide says. The sink must wait for it.
The control takes no object away."""

import glob
import os
import time

from erasure_rig import until
from group import need, verdict
from readers_rig import Kafka, follow
from restore_rig import Fleet
from sources_rig import CONTROL

g = Fleet([1] * 5).found().with_archive()
g.enroll("van")
need(g.report("van", range(10), patience=60), "acks")
g.await_archived()
kafka = Kafka(g)
objects = [] if CONTROL else need(glob.glob(f"{g.lake}/group-*/shard-0/*.parquet"), "objects")
for n, it in enumerate(objects):
    os.rename(it, f"{g.root}/away{n}")
feed, sink = follow(g, "feed"), kafka.sink("sink")
time.sleep(15)
for n, it in enumerate(objects):
    os.rename(f"{g.root}/away{n}", it)
until(lambda: sink.poll() is not None or len(kafka.records()) == 10, 60)
print(feed.said(), sink.said()[-400:], sep="\n")
verdict(
    len(kafka.records()) != 10,
    f"Kafka has {len(kafka.records())} of 10; exits: sink {sink.poll()}, feed --follow {feed.poll()}",
)
