"""Vehicles of examples/python, in a thread. Each packet goes to any server, as if routes never settled."""

import random
import selectors
import socket
import sys
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "examples/python"))

from handshake import Credentials
from inbox import Inbox
from vehicle import Vehicle

from enrolment import enroll

REPORT_EVERY_S = 0.5


class Van:
    def __init__(self, credentials):
        self.logic = Vehicle(Credentials.from_json(credentials), inbox=Inbox())
        self.session = f"{self.logic.credentials.session:016x}"
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.report_at = time.monotonic() + random.random() * REPORT_EVERY_S
        self.handed_over = []  # payloads


class Fleet(threading.Thread):
    def __init__(self, group, count, loss=0.0):
        super().__init__(daemon=True)
        self.group, self.loss = group, loss
        self.vans = [Van(it["credentials"]) for it in enroll(group, "van", count)]
        self.start()

    def run(self):
        selector = selectors.DefaultSelector()
        for van in self.vans:
            van.socket.bind((f"{self.group.net}.1", 0))
            selector.register(van.socket, selectors.EVENT_READ, van)
        while True:
            for key, _ in selector.select(0.01):
                datagram = key.data.socket.recv(2048)
                if random.random() >= self.loss:
                    self.send(key.data, key.data.logic.receive(datagram, time.monotonic()))
            for van in self.vans:
                self.step(van, time.monotonic())

    def step(self, van, now):
        if now >= van.report_at:
            van.logic.push(b"a report")
            van.report_at = now + REPORT_EVERY_S
        if command := van.logic.inbox.command:
            van.handed_over.append(command.payload)
            van.logic.inbox.finish(command.payload[:20][::-1])
        self.send(van, van.logic.poll(now))

    def send(self, van, datagram):
        if datagram and random.random() >= self.loss:
            host, port = self.group.addresses(random.randint(1, self.group.count))[0].split(":")
            van.socket.sendto(datagram, (host, int(port)))
