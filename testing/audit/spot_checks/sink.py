"""The Kafka sink. These need `wrenfield-kafka` on the PATH, and sinks/kafka/tests/requirements.txt."""

import atexit
import glob
import json
import os
import socket
import subprocess as sp
import time

from kit import WAIT_S, eventually, says, with_a_van


class Broker:
    def __init__(self, folder):
        import noida_db

        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        self.command = [
            os.path.join(os.path.dirname(noida_db.__file__), "noida-db"),
            "start",
            "--only",
            "kafka",
        ]
        self.command += ["--kafka-port", str(port), "--data-dir", f"{folder}/broker"]
        self.settings = {"bootstrap.servers": f"localhost:{port}", "log_level": 0}
        self.start()

    def start(self):
        self.process = sp.Popen(self.command, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
        atexit.register(self.process.kill)

    def create(self, topic):
        from confluent_kafka.admin import AdminClient, NewTopic

        admin = AdminClient(self.settings)
        admin.create_topics([NewTopic(topic, 1)])[topic].result()

    def numbers(self, topic):
        return [it["seq"] for it in self.reports(topic)]

    def reports(self, topic):
        from confluent_kafka import OFFSET_BEGINNING, Consumer, TopicPartition

        reading = {"group.id": "audit", "enable.partition.eof": True, "isolation.level": "read_committed"}
        consumer, found = Consumer(self.settings | reading), []
        consumer.assign([TopicPartition(topic, 0, OFFSET_BEGINNING)])
        while (message := consumer.poll(10)) is not None and not message.error():
            found.append(json.loads(message.value()))
        consumer.close()
        return found

    def sink(self, group, topic):
        flags = "--brokers", self.settings["bootstrap.servers"], "--topic", topic
        log = open(f"{group.root}/sink{time.monotonic()}.log", "w+")
        process = sp.Popen(group.command("sink", "kafka", *flags), stderr=log)
        atexit.register(process.kill)
        process.stops = lambda why: process.wait(WAIT_S) == 1 and why in open(log.name).read()
        return process


def the_sink_waits_out_outages_and_stops_rather_than_skip():
    """P101, P102"""
    group, count = with_a_van(), 20
    broker = Broker(group.root)
    broker.create("reports")
    sink = broker.sink(group, "reports")

    def delivers_one_more():
        nonlocal count
        assert group.send("van", ["more"], via=1, patience=WAIT_S)
        count += 1
        eventually("each is there once", lambda: broker.numbers("reports") == list(range(count)))

    delivers_one_more()
    broker.process.terminate()  # It saves its data.
    broker.process.wait()
    group.kill(1, 2, 3, 4, 5)
    time.sleep(30)
    broker.start()
    group.start(1, 2, 3, 4, 5)
    delivers_one_more()
    assert sink.poll() is None

    first, sink = sink, broker.sink(group, "reports")
    while first.poll() is None and count < 100:
        delivers_one_more()
    assert first.stops("another sink has taken over")
    delivers_one_more()
    sink.terminate()
    assert sink.wait(WAIT_S) == 0
    assert broker.sink(other := with_a_van(), "reports").stops("another history")

    assert group.send("van", ["unread"], via=1, patience=WAIT_S)
    group.must("compact", timeout=600)
    group.must("retain", "1s", "--yes")
    eventually("they expire", lambda: group.count_reports("van", via=1) == 0)
    assert broker.sink(group, "reports").stops("expired unread")

    other.must("compact", timeout=600)
    for path in glob.glob(f"{other.root}/data*/shards/0/0*"):
        os.remove(path)
    eventually("status says so", lambda: says(other, "unsafe-recover --history"))
    other.must("unsafe-recover", "--history", "--yes")
    broker.create("others")
    assert broker.sink(other, "others").stops("abandoned")
