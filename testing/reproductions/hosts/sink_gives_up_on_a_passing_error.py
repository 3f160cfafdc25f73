"""The brokers restart under a running sink, and for a while say that they do not know its topic. The sink also gets
SIGHUP, and whatever read its messages goes away. It must go on delivering."""

import atexit
import json
import os
import shutil
import signal
import subprocess as sp

import confluent_kafka

from group import Group, verdict
from mock_kafka import HELPER, brokers, cluster, create_topic, kafka
from restore_rig import wait_for

UNKNOWN_TOPIC = 3
create_topic("reports", 3)
create_topic("reports-cursors", 3)
group = Group([2, 2, 1]).found()
group.must("enroll", "van")
# The helper that lies beside the program is the one that it runs.
program, *arguments = group.command("sink", "kafka", "--brokers", brokers, "--topic", "reports")
os.symlink(os.path.abspath(HELPER), f"{group.root}/wrenfield-kafka")
sink = sp.Popen([shutil.copy(program, group.root), *arguments], stderr=sp.PIPE, text=True)
atexit.register(sink.kill)


def deliver(seq):
    consumer = confluent_kafka.Consumer(
        {"bootstrap.servers": brokers, "group.id": "test", "enable.auto.commit": False}
    )
    consumer.assign([confluent_kafka.TopicPartition("reports", it, 0) for it in range(12)])
    assert group.send("van", ["report"], 1)

    def has_arrived():
        if sink.poll() is not None:
            verdict(True, f"the sink exited {sink.returncode} before report {seq}")
        record = consumer.poll(1)
        return record and not record.error() and json.loads(record.value())["seq"] == seq

    wait_for(f"report {seq}", has_arrived)
    consumer.close()


def await_words(*words):
    print(next((line for line in sink.stderr if any(it in line for it in words)), None))


deliver(0)
for broker in 1, 2, 3:
    kafka.rd_kafka_mock_broker_set_down(cluster, broker)
await_words("trying again")
kafka.rd_kafka_mock_topic_set_error(cluster, b"reports", UNKNOWN_TOPIC)
for broker in 1, 2, 3:
    kafka.rd_kafka_mock_broker_set_up(cluster, broker)
await_words("no longer know the topic", "there is no topic")
sink.stderr.close()
sink.send_signal(signal.SIGHUP)
kafka.rd_kafka_mock_topic_set_error(cluster, b"reports", 0)
deliver(1)
verdict(False, "the sink outlasted brokers that did not know its topic")
