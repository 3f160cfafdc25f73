"""A cursors' topic was made by hand, with one partition or with Kafka's default of deleting old records. The sink must
stop, and say how to mend it."""

from confluent_kafka.admin import AdminClient, NewTopic

from erasure_rig import until
from group import Group, verdict
from readers_rig import Kafka

kafka = Kafka(Group([1] * 5).found())
admin, taken = AdminClient(kafka.broker.settings), []
for topic, partitions, policy, advice in (
    ("few", 1, "compact", "--partitions 12"),
    ("brief", 12, "delete", "policy=compact"),
):
    admin.create_topics([NewTopic(topic, partitions, config={"cleanup.policy": policy})])[topic].result()
    sink = kafka.sink(topic, "--cursor-topic", topic)
    if until(sink.poll, 60) != 1 or advice not in sink.said():
        taken.append(topic)
verdict(taken, f"the sink took these topics: {taken}")
