"""The cursors' topic is deleted and made again while the sink runs. It must stop with "has no cursors", as it does
at a start (bug 929). The control only kills its helper."""

import os
import sys

from confluent_kafka.admin import AdminClient, NewTopic

from erasure_rig import until
from group import Group, need, verdict
from readers_rig import Kafka

g = Group([1] * 5).found()
g.must("enroll", "van")
kafka = Kafka(g)
sink = kafka.sink("sink", "--share", "1/12")
need(g.send("van", range(5), 1), "send")
until(lambda: len(kafka.records()) == 5, 120, "the reports")
admin, topic = AdminClient(kafka.broker.settings), "reports-cursors"
if "--control" not in sys.argv:
    admin.delete_topics([topic])[topic].result()
    until(lambda: "trying again" in sink.said() or sink.poll() is not None, 90)
    admin.create_topics([NewTopic(topic, 12, config={"cleanup.policy": "compact"})])[topic].result()
else:
    for pid in sink.children():
        os.kill(pid, 9)
need(g.send("van", ["last"], 1), "send")
until(lambda: sink.poll() is not None or 5 in [it["seq"] for it in kafka.records()], 120)
seqs = [it["seq"] for it in kafka.records()]
print(sink.said()[-1200:])
verdict(len(seqs) != len(set(seqs)), f"the topic has numbers {seqs}, and the sink's exit is {sink.poll()}")
