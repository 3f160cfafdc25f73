"""A vehicle that keeps one report in flight through one server, and times its acks. It needs
examples/python in the current directory."""

import json
import socket
import sys
import threading
import time

sys.path.append("examples/python")
from handshake import Credentials, Handshake
from wire import Grant, Outcome


class Van(threading.Thread):
    """`acks` has, for each report, when it was first sent and when it was acknowledged."""

    def __init__(self, group, home, via, every):
        super().__init__(daemon=True)
        group.must("enroll", f"van-{home}", "--home", home)
        hello = Handshake(
            Credentials.from_json(json.load(open(f"{group.dir}/vehicles/van-{home}/credentials.json")))
        )
        self.link, self.every, self.acks = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), every, []
        self.link.connect((f"{group.net}.{via}", 27100))
        self.link.settimeout(5)
        self.link.send(hello.hello())
        self.grant = Grant.parse(hello.open_welcome(self.link.recv(300))[1:], time.monotonic())
        self.link.settimeout(0.3)
        self.start()

    def run(self):
        position, number = self.grant.position, 0
        while True:
            self.began, packets, ack = time.monotonic(), [], None
            while not (ack and ack.outcome == Outcome.SAVED):
                number += 1
                packets.append(
                    self.grant.seal_packet(number, self.grant.clock.epoch, position, [b"report"], True)
                )
                try:
                    self.link.send(packets[-1].datagram)
                    while not (
                        (ack := self.grant.open_ack(self.link.recv(300), packets, 0))
                        and ack.outcome == Outcome.SAVED
                    ):
                        pass
                except OSError:
                    pass
            position = ack.position
            self.acks.append((self.began, time.monotonic()))
            time.sleep(max(0, self.began + self.every - time.monotonic()))

    def waits_since(self, moment):
        """In seconds, with that of the report now in flight."""
        return [end - began for began, end in self.acks if end > moment] + [time.monotonic() - self.began] * (
            self.began > self.acks[-1][1]
        )


def await_leaders(group, leaders):
    while [it["leader"] for it in group.status().get("shards", [])][: len(leaders)] != leaders:
        time.sleep(1)
