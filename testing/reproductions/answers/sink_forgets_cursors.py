"""The Kafka protocol lets a broker answer a repeated Produce with DUPLICATE_SEQUENCE_NUMBER, which
librdkafka reports as delivered, with no offset. If that befalls the record that takes over a lane, the
helper's mark is negative. It then says that the lane has never committed, so the sink would deliver all of
it again. The broker is librdkafka's mock cluster, so this needs the confluent-kafka package, and
WRENFIELD_KAFKA names the helper."""

import ctypes
import os
import subprocess as sp

from group import verdict

HELPER, PRODUCE, DUPLICATE_SEQUENCE_NUMBER = (
    os.environ.get("WRENFIELD_KAFKA", "sinks/kafka/target/release/wrenfield-kafka"),
    0,
    46,
)
kafka = ctypes.CDLL(next(line.split()[-1] for line in open("/proc/self/maps") if "librdkafka" in line))
kafka.rd_kafka_new.restype = kafka.rd_kafka_mock_cluster_new.restype = ctypes.c_void_p
kafka.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
cluster = ctypes.c_void_p(
    kafka.rd_kafka_mock_cluster_new(ctypes.c_void_p(kafka.rd_kafka_new(0, None, None, 0)), 3)
)
for topic in b"reports", b"reports-cursors":
    kafka.rd_kafka_mock_topic_create(cluster, topic, 12, 3)


def helper(lines=""):
    flags = ["--topic=reports", "--cursor-topic=reports-cursors", "--lane=0", "--lanes=12"]
    brokers = kafka.rd_kafka_mock_cluster_bootstraps(cluster).decode()
    return sp.run(
        [HELPER, f"--brokers={brokers}", *flags], input=lines, stdout=sp.PIPE, text=True, timeout=90
    ).stdout


helper('key value\ncommit ["v1-0-1234"]\n')
assert helper() == 'ready ["v1-0-1234"]\n', "the control failed"
kafka.rd_kafka_mock_push_request_errors(cluster, PRODUCE, ctypes.c_size_t(1), DUPLICATE_SEQUENCE_NUMBER)
said = helper()
verdict(said == "ready \n", f'with ["v1-0-1234"] committed, the helper said {said!r}')
