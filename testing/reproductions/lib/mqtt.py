"""Mosquitto on a group's loopback network, a publisher at QoS 1, and the bridge."""

import atexit
import getpass
import queue
import shutil
import socket
import subprocess as sp
import threading
import time
from pathlib import Path

from group import cannot_tell

PORT = 27183
SETTINGS = "allow_anonymous true\nmax_queued_messages 0\nmax_inflight_messages 8000\n"


def run(command, **options):
    process = sp.Popen(command, **options)
    atexit.register(process.kill)
    return process


class Broker:
    """It gives `vehicles` to the gateway `depot`."""

    def __init__(self, group, *vehicles, settings=""):
        if not (program := shutil.which("mosquitto") or shutil.which("mosquitto", path="/usr/sbin")):
            cannot_tell("Mosquitto is not installed")
        self.group, self.host, self.rejects = group, f"{group.net}.1", Path(f"{group.root}/rejects.jsonl")
        group.must("credential", "issue", "gateway", "depot")
        for name in vehicles:
            group.must("enroll", name, "--gateway", "depot")
        config = Path(f"{group.root}/mosquitto.conf")
        config.write_text(f"listener {PORT} {self.host}\nuser {getpass.getuser()}\n{SETTINGS}{settings}")
        self.command = [program, "-c", config]
        self.start()

    def start(self):
        self.process = run(self.command, stderr=sp.PIPE, text=True)
        next(line for line in self.process.stderr if "running" in line)
        # It logs each connection, and would stop once the pipe was full.
        lines, stream = queue.SimpleQueue(), self.process.stderr
        self.log = iter(lines.get, None)

        def drain():
            for line in stream:
                lines.put(line)
            lines.put(None)

        threading.Thread(target=drain, daemon=True).start()
        self.link = socket.create_connection((self.host, PORT))
        self.ask(0x10, b"\0\4MQTT\4\2\0\0\0\0")

    def ask(self, kind, body):
        assert len(body) < 128
        self.link.sendall(bytes([kind, len(body)]) + body)
        assert len(self.link.recv(4, socket.MSG_WAITALL)) == 4

    def publish(self, topic, text):
        self.ask(0x32, bytes([0, len(topic.encode())]) + topic.encode() + b"\0\1" + text.encode())

    def retained(self, topic):
        """What a new subscriber is given. Mosquitto sends that before it answers a later ping."""
        with socket.create_connection((self.host, PORT)) as link, link.makefile("rb") as stream:
            subscribe = bytes([0x82, len(topic) + 5, 0, 1, 0, len(topic)]) + topic.encode() + b"\0"
            link.sendall(b"\x10\x0c\0\4MQTT\4\2\0\0\0\0" + subscribe + b"\xc0\0")
            payload = b""
            while (kind := stream.read(1)[0]) != 0xD0:
                length = stream.read(1)[0]
                body = stream.read(length if length < 128 else length - 128 + 128 * stream.read(1)[0])
                payload = body[2 + len(topic) :] if kind == 0x31 else payload
            return payload

    def bridge(self, topic="fleet/+/reports", *more):
        """Returns once it has subscribed."""
        options = "--broker", f"{self.host}:{PORT}", "--topic", topic, "--rejects", self.rejects
        options += "--credentials", f"{self.group.dir}/credentials/depot.gateway"
        bridge = run(self.group.command("bridge", "mqtt", *options, *more), stderr=sp.PIPE, text=True)
        for _ in range(1 + ("--results" in more)):
            next(line for line in bridge.stderr if "subscribed" in line)
        return bridge

    def await_reports(self, name, last):
        """The vehicle's reports, once `last` is among them or after 20 s."""
        ends = time.monotonic() + 20
        while last not in (saved := self.group.must("query", name).split()) and time.monotonic() < ends:
            time.sleep(0.3)
        return saved
