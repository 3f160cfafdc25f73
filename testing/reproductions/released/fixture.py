"""What the scripts that make and open a release's tarball share. Their argument is its commit."""

import atexit
import json
import os
import re
import shutil
import socket
import subprocess as sp
import sys
import tarfile
import tempfile
from pathlib import Path

from restore_rig import Fleet, wait_for

COMMIT = sys.argv[1] if sys.argv[1:] else "470dfff1"
TARBALL = Path(__file__).with_name(f"{COMMIT}.tar.xz")
# A group's directory names its servers' addresses and its store, so both must be the same wherever it is
# unpacked. Every process runs in the folder that has `lake`.
NET, LAKE = "127.251.47", "/proc/self/cwd/lake"


def claim_the_network():
    claim = socket.socket(type=socket.SOCK_DGRAM)
    atexit.register(claim.close)

    def is_claimed():
        try:
            return claim.bind((f"{NET}.1", 27099)) is None
        except OSError:
            return False

    wait_for("another script to leave the fixture's addresses", is_claimed, 1200)
    return NET


class Heir(Fleet):
    def await_health(self):
        """A purge waits for the folders of the groups that this one was restored from, until they are deleted."""

        def follow_advice():
            status = self.status()
            for folder in re.findall(
                r"reports are still in (group-\w+)/", " ".join(status.get("advice", []))
            ):
                shutil.rmtree(f"lake/{folder}", ignore_errors=True)
            return status.get("condition") == "healthy"

        try:
            wait_for("the group to be healthy", follow_advice, 300)
        finally:
            self.show("status")


class Unpacked(Heir):
    def __init__(self, shim=None):
        self.root, self.tuning, self.servers, self.shim = tempfile.mkdtemp(), {}, {}, shim
        self.dir, self.net, self.lake = f"{self.root}/group", NET, LAKE
        atexit.register(self.close)
        with tarfile.open(TARBALL) as tarball:
            tarball.extractall(self.root)
        os.chdir(self.root)
        self.expected = json.load(open("expected.json"))
        self.ids = self.expected["servers"]
        self.count = max(self.ids)
        for server in self.ids:
            self.tune(server)


def rows(text, *fields):
    return [[json.loads(line)[it] for it in fields] for line in text.splitlines()]


def reports_of(group, name, *options):
    reports = json.loads(group.must("query", name, "--format", "json", *options))
    return [[it["seq"], it["received_ms"], it["payload"]] for it in reports]


def feed(group, cursors):
    """To a file, since a pipe confirms nothing, and so would leave the cursors where they were."""
    with tempfile.TemporaryFile("a+") as output:
        sp.run(group.command("feed", "--cursors", cursors, "--skip-lost"), stdout=output, check=True)
        output.seek(0)
        return sorted(rows(output.read(), "session", "seq", "payload"))


class Kafka:
    """A mock cluster, whose topic of cursors begins with these records."""

    def __init__(self, records=()):
        import confluent_kafka

        import mock_kafka

        self.library, self.settings = confluent_kafka, {"bootstrap.servers": mock_kafka.brokers}
        os.environ["PATH"] += os.pathsep + os.path.dirname(mock_kafka.HELPER)
        for topic in "reports", "reports-cursors":
            mock_kafka.create_topic(topic, replicas=3)
        producer = confluent_kafka.Producer(self.settings)
        for partition, key, value in records:
            producer.produce("reports-cursors", value, key, partition)
        assert producer.flush(60) == 0

    def read(self, topic):
        settings = {**self.settings, "group.id": "test", "enable.partition.eof": True}
        consumer, records, ended = self.library.Consumer(settings), [], set()
        consumer.assign([self.library.TopicPartition(topic, it, 0) for it in range(12)])
        while len(ended) < 12:
            if (it := consumer.poll(60)).error():
                ended.add(it.partition())
            else:
                records.append([it.partition(), *((text or b"").decode() for text in (it.key(), it.value()))])
        consumer.close()
        return records

    def sink(self, group, count):
        """Runs the sink until it has delivered this many reports, and returns all that it did deliver."""
        options = ["--brokers", self.settings["bootstrap.servers"], "--topic", "reports", "--skip-lost"]
        sink = sp.Popen(group.command("sink", "kafka", *options))
        atexit.register(sink.kill)
        wait_for("the sink", lambda: len(self.read("reports")) >= count, 180)
        sink.terminate(), sink.wait()
        values = "\n".join(value for *_, value in self.read("reports"))
        return sorted(rows(values, "session", "seq", "payload"))
