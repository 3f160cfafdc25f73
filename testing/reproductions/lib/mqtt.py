"""Mosquitto on a group's loopback network, a publisher at QoS 1, and the bridge."""

import atexit
import getpass
import shutil
import socket
import subprocess as sp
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
        self.link = socket.create_connection((self.host, PORT))
        self.ask(0x10, b"\0\4MQTT\4\2\0\0\0\0")

    def ask(self, kind, body):
        assert len(body) < 128
        self.link.sendall(bytes([kind, len(body)]) + body)
        assert len(self.link.recv(4, socket.MSG_WAITALL)) == 4

    def publish(self, topic, text):
        self.ask(0x32, bytes([0, len(topic.encode())]) + topic.encode() + b"\0\1" + text.encode())

    def bridge(self, topic="fleet/+/reports", *more):
        """Returns once it has subscribed."""
        options = "--broker", f"{self.host}:{PORT}", "--topic", topic, "--rejects", self.rejects
        options += "--credentials", f"{self.group.dir}/credentials/depot.gateway"
        bridge = run(self.group.command("bridge", "mqtt", *options, *more), stderr=sp.PIPE, text=True)
        next(line for line in bridge.stderr if "subscribed" in line)
        return bridge

    def await_reports(self, name, last):
        """The vehicle's reports, once `last` is among them or after 20 s."""
        ends = time.monotonic() + 20
        while last not in (saved := self.group.must("query", name).split()) and time.monotonic() < ends:
            time.sleep(0.3)
        return saved
