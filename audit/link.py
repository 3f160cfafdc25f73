"""One session's socket, with a tap that records what crosses it whatever the vehicle makes of it."""

import socket
import time
from contextlib import suppress

from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

from group import VEHICLES_PORT
from record import Answered, Granted, Sent, Tried, Welcomed
from wire import FRAMED, Kind, number


class Link:
    def __init__(self, session, record):
        self.session, self._record = session, record
        self.socket, self.attackers_socket = open_socket(), open_socket()
        self.grants, self.generations = {}, {}  # by ticket

    def learn(self, grant, under=None):
        if grant.ticket not in self.grants:
            generation = self.generations[under.ticket] if under else grant.ticket
            self.grants[grant.ticket], self.generations[grant.ticket] = grant, generation
            key = grant.ticket, grant.epoch, grant.starts, grant.ends
            self._record.add(Granted(time.monotonic(), self.session, *key, under and under.epoch, generation))

    def send(self, datagram, hosts, through=None):
        if datagram[0] == Kind.PACKET:
            ticket, packet_number = datagram[6:22], number(datagram[22:26])
            first, reports = open_packet(datagram, self.grants[ticket].packet_key)
            self._record.add(
                Sent(
                    time.monotonic(),
                    self.session,
                    ticket,
                    packet_number,
                    first,
                    reports,
                    len(datagram),
                    hosts,
                )
            )
        for host in hosts:
            with suppress(BlockingIOError):  # a full link loses it
                (through or self.socket).sendto(datagram, (host, VEHICLES_PORT))

    def receive(self, through=None):
        """Every datagram that is waiting, with its sender and its meaning if it is an ack."""
        while True:
            try:
                datagram, (host, _) = (through or self.socket).recvfrom(2048)
            except BlockingIOError:
                return
            if datagram[0] == Kind.WELCOME:
                self._record.add(Welcomed(time.monotonic(), datagram[1:33]))
            yield datagram, host, self._tap_ack(datagram, host) if datagram[0] == Kind.ACK else None

    def _tap_ack(self, datagram, host):
        now = time.monotonic()
        for grant in reversed(self.grants.values()):
            if ack := grant.open_ack(datagram, now):
                self._record.add(Answered(now, self.session, grant.ticket, ack, len(datagram), host))
                if ack.grant:
                    self.learn(ack.grant, under=grant)
                return ack
        self._record.add(
            Tried(now, "any server", False, f"an ack from {host} opens under a key that was granted")
        )
        return None


def open_socket():
    opened = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    opened.bind(("", 0))
    opened.setblocking(False)
    return opened


def open_packet(datagram, key):
    body = AESGCMSIV(key).decrypt(bytes(8) + datagram[22:26], datagram[26:], datagram[:26])
    first, rest = number(body[1:6]), body[6:]
    if not body[0] & FRAMED:
        return first, [rest] if rest else []
    reports = []
    while length := number(rest[:2]):
        reports.append(rest[2 : 2 + length])
        rest = rest[2 + length :]
    return first, reports
