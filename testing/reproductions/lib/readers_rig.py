"""What the scripts about readers share: calls of the API, a gateway that saves any bytes, a link to narrow or cut, and a broker."""

import atexit
import base64
import contextlib
import glob
import hashlib
import importlib.util
import json
import os
import socket
import subprocess as sp
import sys
import threading
import time
from pathlib import Path

from https import call

KAFKA_RIG = Path(__file__).parents[3] / "sinks/kafka/tests/rig.py"


def get(group, path, server=None, tries=40):
    """The status and body of a reader's call. It waits out 503."""
    for _ in range(tries):
        status, body = call(group, server or min(group.servers), "reader", "GET", f"/v1/{path}")
        if status not in (0, 503):
            break
        time.sleep(0.3)
    return status, body


def finish(group, path, body=...):
    """Repeats an admin's call until it is done."""
    for _ in range(400):
        status, answer = call(group, min(group.servers), "admin", "POST", f"/v1/{path}", body)
        if status == 200 and not answer["waiting_for"]:
            return
        time.sleep(0.3)
    sys.exit(f"set-up failed: {path}: {status} {answer}")


class Gateway:
    def __init__(self, group):
        self.group, self.writer = group, int(time.time())
        self.sessions, self.saved, self.hashes = {}, {}, {}
        group.must("credential", "issue", "gateway", "depot")
        self.folder = next(
            it for it in glob.glob(f"{group.dir}/**/*depot*", recursive=True) if Path(it, "key.pem").exists()
        )
        group.must("quota", "--reports-per-s", 10**6, "--bytes-per-s", 10**9, "--backlog", 10**6)

    def enroll(self, names, home):
        csv = Path(f"{self.group.root}/{names[0]}.csv")
        csv.write_text("name,home\n" + "".join(f"{it},{home}\n" for it in names))
        self.group.must("enroll", "--csv", csv, "--gateway", "depot", "--out", f"{csv}.out")
        for line in map(json.loads, open(f"{csv}.out")):
            name = line["name"]
            self.sessions[name], self.saved[name], self.hashes[name] = line["session"], [], bytes(16)

    def save(self, reports, server=None):
        """`reports` has up to 255 payloads for each name. Returns once all are acknowledged."""
        parts = [
            {
                "session": self.sessions[name],
                "next": len(self.saved[name]),
                "hash": self.hashes[name].hex(),
                "reports": [base64.b64encode(it).decode() for it in payloads],
            }
            for name, payloads in reports.items()
        ]
        for _ in range(200):
            batch = {"writer": self.writer, "parts": parts}
            status, answer = call(
                self.group, server or min(self.group.servers), self.folder, "POST", "/v1/batches", batch
            )
            if status == 200:
                break
            time.sleep(0.2)
        else:
            sys.exit(f"set-up failed: a batch got {status} {answer}")
        for name, payloads in reports.items():
            for payload in payloads:
                self.saved[name].append(payload)
                self.hashes[name] = hashlib.sha256(self.hashes[name] + payload).digest()[:16]


class Link:
    """Carries TCP connections on loopback. What comes back shares `bytes_per_s` fairly, and passes through `edit`."""

    def __init__(self, bytes_per_s=None, edit=lambda data: data):
        self.bytes_per_s, self.edit, self.is_cut = bytes_per_s, edit, False
        self.free_at, self.carried, self.lock, self.sockets = 0, 0, threading.Lock(), []

    def to(self, address):
        """An address that leads there."""
        host, port = address.split(":")
        listener = socket.create_server((host, 0), backlog=512)
        threading.Thread(target=self.accept, args=(listener, (host, int(port))), daemon=True).start()
        return f"{host}:{listener.getsockname()[1]}"

    def cut(self):
        self.is_cut = True
        for it in self.sockets:
            with contextlib.suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)

    def accept(self, listener, address):
        while near := listener.accept()[0]:
            if self.is_cut:
                near.close()
                continue
            far = socket.create_connection(address)
            self.sockets += near, far
            for ends in (near, far, False), (far, near, True):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink, comes_back):
        with contextlib.suppress(OSError):
            while data := source.recv(4096 if self.bytes_per_s else 1 << 20):
                if comes_back and self.bytes_per_s:
                    with self.lock:
                        due = self.free_at = (
                            max(self.free_at, time.monotonic()) + len(data) / self.bytes_per_s
                        )
                        self.carried += len(data)
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(self.edit(data) if comes_back else data)
        for it in source, sink:
            with contextlib.suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)


def follow(group, name, *flags):
    """`feed --follow >> FILE`, with `.payloads()` and `.said()`."""
    out, log = Path(group.root, f"{name}.jsonl"), Path(group.root, f"{name}.log")
    command = group.command("feed", "--follow", "--cursors", f"{group.root}/{name}.cursors", *flags)
    process = sp.Popen(command, stdout=out.open("a"), stderr=log.open("a"))
    atexit.register(process.kill)
    lines = lambda: out.read_text().split("\n")[:-1]
    process.payloads = lambda: [base64.b64decode(json.loads(it)["payload"]).decode() for it in lines()]
    process.said = lambda: log.read_text().strip()[-300:]
    return process


class Kafka:
    def __init__(self, group):
        spec = importlib.util.spec_from_file_location("kafka_rig", KAFKA_RIG)
        self.rig, self.group = importlib.util.module_from_spec(spec), group
        spec.loader.exec_module(self.rig)
        helper = Path(os.environ.get("WRENFIELD_KAFKA", "sinks/kafka/target/release/wrenfield-kafka"))
        os.environ["PATH"] += f":{helper.resolve().parent}"
        self.broker = self.rig.Broker(Path(group.root))
        atexit.register(lambda: self.broker.process.kill())
        self.broker.create("reports")

    def sink(self, name, *flags, topic="reports", brokers=None):
        command = self.group.command(
            "sink", "kafka", "--brokers", brokers or self.broker.address, "--topic", topic, *flags
        )
        atexit.register((sink := self.rig.Process(Path(self.group.root, f"{name}.log"), *command)).kill)
        return sink

    def records(self, topic="reports"):
        return [json.loads(it) for values in self.broker.read(topic).values() for it in values]


def rows(table):
    from deltalake import DeltaTable

    return DeltaTable(table).to_pyarrow_table(engine="datafusion").to_pylist()
