"""librdkafka's mock cluster of three brokers, and the sink's helper, which WRENFIELD_KAFKA names."""

import ctypes
import importlib
import os
import subprocess as sp

HELPER = os.environ.get("WRENFIELD_KAFKA", "sinks/kafka/target/release/wrenfield-kafka")

importlib.import_module("confluent_kafka")  # It loads librdkafka.
kafka = ctypes.CDLL(next(line.split()[-1] for line in open("/proc/self/maps") if "librdkafka" in line))
kafka.rd_kafka_new.restype = kafka.rd_kafka_mock_cluster_new.restype = ctypes.c_void_p
kafka.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
cluster = ctypes.c_void_p(
    kafka.rd_kafka_mock_cluster_new(ctypes.c_void_p(kafka.rd_kafka_new(0, None, None, 0)), 3)
)
brokers = kafka.rd_kafka_mock_cluster_bootstraps(cluster).decode()


def create_topic(name, replicas):
    kafka.rd_kafka_mock_topic_create(cluster, name.encode(), 12, replicas)


def helper(lines="", cursors="reports-cursors", brokers=brokers, properties=os.devnull):
    flags = ["--topic=reports", f"--cursor-topic={cursors}", "--lane=0", "--lanes=12"]
    command = [HELPER, f"--brokers={brokers}", f"--properties={properties}", *flags]
    return sp.run(command, input=lines, capture_output=True, text=True, timeout=90)
