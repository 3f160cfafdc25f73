"""One session's socket, with a tap that records what crosses it whatever the vehicle makes of it."""

import socket
import time
from collections import defaultdict
from contextlib import suppress
from typing import NamedTuple

from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

from group import VEHICLES_PORT
from record import Answered, Granted, Sent, Tried, Welcomed
from wire import FRAMED, Grant, Kind, Packet, Position, kind_of, number


class Sealed(NamedTuple):
    grant: Grant
    packet: Packet
    reports: list[bytes]


class Link:
    family = socket.AF_INET

    def __init__(self, session, record):
        self.session, self._record = session, record
        self.socket, self.attackers_socket = open_socket(self.family), open_socket(self.family)
        self.grants, self.clocks = {}, {}  # by ticket
        self._sealed = {}  # by datagram
        self._by_low_bits = defaultdict(list)  # of the packet number, as a short ack gives them
        self._by_first = defaultdict(list)
        self._positions = defaultdict(set)  # by `next`; an unsafe recovery can make it more than one
        self._unopened = []

    def learn(self, grant, series):
        self.grants[grant.ticket], self.clocks[grant.ticket] = grant, grant.clock
        self._record.add(
            Granted(time.monotonic(), self.session, grant.ticket, series, grant.clock, grant.period_s)
        )
        self._learn_position(grant.position)

    def note(self, grant, packet):
        """Every packet is noted before it is first sent. Gives its datagram."""
        sealed = self._sealed[packet.datagram] = Sealed(grant, packet, reports_in(packet, grant))
        self._by_low_bits[packet.number % 64].append(sealed)
        self._by_first[packet.first].append(sealed)
        return packet.datagram

    def send(self, datagram, hosts, through=None):
        if kind_of(datagram) == Kind.PACKET:
            grant, packet, reports = self._sealed[datagram]
            contents = packet.number, packet.epoch, packet.first, reports, len(datagram)
            self._record.add(Sent(time.monotonic(), self.session, grant.ticket, *contents, hosts))
        for host in hosts:
            with suppress(BlockingIOError):  # a full link loses it
                (through or self.socket).sendto(datagram, (host, VEHICLES_PORT))

    def receive(self, through=None):
        """Every datagram that is waiting, with its sender and its meaning if it is an ack."""
        while True:
            try:
                datagram, (host, *_) = (through or self.socket).recvfrom(2048)
            except BlockingIOError:
                return
            arrival, ack = (time.monotonic(), datagram, host), None
            if kind_of(datagram) == Kind.WELCOME:
                self._record.add(Welcomed(time.monotonic(), datagram[1:33]))
            elif kind_of(datagram) in (Kind.SHORT_ACK, Kind.LONG_ACK):
                low_bits = datagram[0 if kind_of(datagram) == Kind.SHORT_ACK else 2] % 64
                if ack := self._open(arrival, reversed(self._by_low_bits[low_bits])):
                    self._learn_position(ack.position)
                else:
                    self._unopened.append(arrival)
            yield datagram, host, ack

    def settle(self, history):
        """A short ack opens only for whoever knows the session's hash, and a vehicle that cheats may not.

        In the end each must open, from a position on the history or one packet beyond a known one.
        """
        position = Position()
        for report in history:
            self._learn_position(position := position.after(report))
        for _, packet, reports in self._sealed.values() if self._unopened else ():
            for start in list(self._positions[packet.first]):
                if self._unopened and len(self._positions[packet.first]) < 3:
                    self._learn_position(start.after(*reports))
        for at, datagram, host in self._unopened:
            what = f"ack {datagram.hex()} from {host} opens under a key that was granted"
            self._record.add(Tried(at, "any server", False, what))

    def _learn_position(self, position):
        if position and position not in self._positions[position.next]:
            self._positions[position.next].add(position)
            for arrival in list(self._unopened):
                if arrival in self._unopened:
                    if ack := self._open(arrival, self._by_first[position.next], [position]):
                        self._unopened.remove(arrival)
                        self._learn_position(ack.position)

    def _open(self, arrival, candidates, starts=None):
        at, datagram, host = arrival
        for grant, packet, reports in candidates:
            ends = [start.after(*reports) for start in starts or self._positions[packet.first]]
            packets = [packet._replace(end=end) for end in ends if reports] or [packet._replace(end=None)]
            if ack := grant.open_ack(datagram, packets, at):
                self._record.add(Answered(at, self.session, grant.ticket, ack, len(datagram), host))
                if ack.clock and ack.clock.epoch.step >= self.clocks[grant.ticket].epoch.step:
                    self.clocks[grant.ticket] = ack.clock
                return ack
        return None


def open_socket(family=socket.AF_INET):
    opened = socket.socket(family, socket.SOCK_DGRAM)
    opened.bind(("", 0))
    opened.setblocking(False)
    return opened


def reports_in(packet, grant):
    header, sealed = packet.datagram[:20], packet.datagram[20:]
    rest = AESGCMSIV(grant.packet_key(packet.epoch)).decrypt(bytes(10) + header[-2:], sealed, header)[2:]
    if not header[0] & FRAMED:
        return [rest]
    reports = []
    while length := number(rest[:2]):
        reports.append(rest[2 : 2 + length])
        rest = rest[2 + length :]
    return reports
