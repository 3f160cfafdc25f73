"""A cursors' topic has `cleanup.policy=delete`, which 0.2.0 allowed, and loses its records while the sink is
stopped. It is refused, and the operator sets `compact`. It must not then write every report again unasked.
With `some`, the last lane keeps its records. With --control no record is deleted."""

import sys

from confluent_kafka import OFFSET_END, TopicPartition
from confluent_kafka.admin import AdminClient, ConfigResource

from erasure_rig import until
from group import Group, need, verdict
from readers_rig import Kafka
from steps import CONTROL

g = Group([1] * 5).found()
g.must("enroll", "van")
need(g.send("van", range(5), 1), "send")
kafka = Kafka(g)
sink = kafka.sink("first")
until(lambda: len(kafka.records()) == 5, 120, "the first delivery")
sink.terminate(), sink.wait()
admin, topic = AdminClient(kafka.broker.settings), "reports-cursors"


def set_policy(policy):
    for outcome in admin.alter_configs([ConfigResource("topic", topic, {"cleanup.policy": policy})]).values():
        outcome.result()


lanes = range(11 if "some" in sys.argv else 12)
set_policy("delete")
if not CONTROL:  # It stands in for retention.
    for outcome in admin.delete_records([TopicPartition(topic, it, OFFSET_END) for it in lanes]).values():
        outcome.result()
refused = kafka.sink("refused")
reasons = "set `cleanup.policy=compact`", "has no cursors"
need(refused.wait(240) and any(it in refused.said() for it in reasons), "a refusal")
set_policy("compact")
need(g.send("van", ["last"], 1), "send")
sink = kafka.sink("second")
until(lambda: sink.poll() is not None or any(it["seq"] == 5 for it in kafka.records()), 120, "the last run")
numbers = [it["seq"] for it in kafka.records()]
if sink.poll() and len(numbers) == 5:
    kafka.sink("third", "--begin-again")
    until(lambda: any(it["seq"] == 5 for it in kafka.records()), 120, "the run that the refusal advises")
verdict(len(numbers) > len(set(numbers)), f"the topic has {numbers}, and the sink's exit is {sink.poll()}")
