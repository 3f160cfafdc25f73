"""A real group, a real broker and real sinks, as processes that can be killed."""

import contextlib
import ctypes
import http.client
import json
import os
import re
import signal
import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import noida_db
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

PARTITIONS = 8
PR_SET_PDEATHSIG = 1


def wait_until(what, condition):
    deadline = time.monotonic() + 180
    while not (outcome := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.1)
    return outcome


class Process(subprocess.Popen):
    """It ends with this script, however that ends."""

    def __init__(self, log, *command):
        self.log, prctl = log, ctypes.CDLL(None).prctl
        with log.open("a") as output:
            self.log_start = output.tell()
            super().__init__(
                command,
                stdout=output,
                stderr=output,
                preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, signal.SIGKILL),
            )

    def said(self):
        return self.log.read_bytes()[self.log_start :].decode(errors="replace")

    def end(self, how):
        self.send_signal(how)
        return self.wait(60)

    def children(self):
        pids = []
        for thread in Path(f"/proc/{self.pid}/task").iterdir():
            with contextlib.suppress(OSError):
                pids += map(int, (thread / "children").read_text().split())
        return pids


class Broker:
    """noida-db, which stands in for Apache Kafka. SIGTERM saves its data, and SIGKILL loses the rest."""

    def __init__(self, folder):
        with socket.create_server(("127.0.0.1", 0)) as free:
            self.port = free.getsockname()[1]
        self.folder, self.address = folder, f"localhost:{self.port}"
        self.settings = {"bootstrap.servers": self.address, "log_level": 0}
        self.start()

    def start(self):
        program = Path(noida_db.__file__).with_name("noida-db")
        flags = ["--only", "kafka", "--kafka-port", str(self.port), "--data-dir", self.folder / "broker"]
        self.process = Process(self.folder / "broker.log", program, "start", *flags)
        wait_until("the broker", lambda: "Ctrl-C" in self.process.said())

    def create(self, topic):
        admin = AdminClient(self.settings)
        admin.create_topics([NewTopic(topic, PARTITIONS)])[topic].result()

    def read(self, topic, isolation="read_committed"):
        """Each key's values, in the order in which a consumer gets them from the topic's start."""
        # All in one fetch. A fetch that begins after an abort is told by this broker that the transaction is
        # still being aborted, and so hides all that its producer has committed since.
        limits = dict.fromkeys(["max.partition.fetch.bytes", "fetch.max.bytes"], 1 << 29)
        reading = {"group.id": "check", "enable.auto.commit": False, "enable.partition.eof": True}
        consumer = Consumer(self.settings | limits | reading | {"isolation.level": isolation})
        consumer.assign([TopicPartition(topic, it, OFFSET_BEGINNING) for it in range(PARTITIONS)])
        values, partition_of, ended = {}, {}, set()
        while len(ended) < PARTITIONS:
            record = consumer.poll(60)
            assert record is not None, "the broker does not answer"
            if error := record.error():
                assert error.code() == KafkaError._PARTITION_EOF, error
                ended.add(record.partition())
            elif record.partition() not in ended:
                key = record.key().decode()
                assert partition_of.setdefault(key, record.partition()) == record.partition()
                values.setdefault(key, []).append(record.value())
        consumer.close()
        return values


class Group:
    def __init__(self, wrenfield, folder, vehicles):
        self.folder, self.command, self.others = folder, [wrenfield, "--dir", folder], []
        self.up = self.start("up", "up", "--vehicles", str(vehicles))
        wait_until("the group", lambda: re.search("^ready", self.up.said(), re.MULTILINE))

    def start(self, name, *arguments):
        self.others.append(Process(self.folder.with_suffix(f".{name}.log"), *self.command, *arguments))
        return self.others[-1]

    def run(self, line, lines=0):
        text = "".join(f"{it}\n" for it in range(lines))
        done = subprocess.run([*self.command, *line.split()], input=text, text=True, capture_output=True)
        assert done.returncode == 0, f"{line}: {done.stderr}"
        return done.stdout

    def sink(self, broker, topic, share="1/1", *flags):
        flags = ["--brokers", broker.address, "--topic", topic, "--share", share, *flags]
        return self.start(f"{topic}-{share.replace('/', '-of-')}", "sink", "kafka", *flags)

    def kill_server(self, number):
        os.kill(json.loads((self.folder / "pids.json").read_text())["servers"][str(number)], signal.SIGKILL)

    def start_server(self, number):
        self.start(f"server-{number}", "server", "--config", self.folder / f"servers/{number}/server.toml")

    def saved(self, names):
        """These vehicles' reports, by queries, which share no code with the sink's reading of the feed."""
        reader = self.folder / "reader"
        tls = ssl.create_default_context(cafile=reader / "root.pem")
        tls.load_cert_chain(reader / "cert.pem", reader / "key.pem")
        tls.check_hostname, tls.verify_flags = False, ssl.VERIFY_DEFAULT
        config = (self.folder / "servers/1/server.toml").read_text()
        address, local = re.search('^api = "(.*)"', config, re.MULTILINE)[1], threading.local()

        def connect():
            local.server = http.client.HTTPSConnection(address, context=tls)

        def get(path):
            def attempt():
                local.server.request("GET", f"/v1/{path}")
                response = local.server.getresponse()
                body = json.load(response)
                assert response.status in (200, 503), body
                return response.status == 200 and body

            return wait_until(path, attempt)

        def query(name):
            session, reports, end = get(f"vehicles/{name}")["session"], [], 1
            while len(reports) < end:
                page = get(f"sessions/{session}/reports?from={len(reports)}")
                reports, end = reports + page["reports"], page["end"]
            # It is null if the vehicle has not been registered.
            known_as = get(f"sessions/{session}")["name"]
            return session, [it | {"session": session, "name": known_as} for it in reports]

        with ThreadPoolExecutor(32, initializer=connect) as pool:
            return dict(pool.map(query, names))

    def stop(self):
        for process in reversed(self.others):
            process.end(signal.SIGTERM if process is self.up else signal.SIGKILL)
