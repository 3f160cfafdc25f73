"""The datagrams of docs/protocol.md, as a vehicle writes and reads them.

Whatever reads a datagram gives None for one that is malformed or forged.
"""

import hashlib
from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

MAX_REPORT_BYTES = 1024
MAX_DATAGRAM_BYTES = 1200
MAX_ACK_BYTES = 256
MAX_REPORTS_A_PACKET = 255
PACKET_OVERHEAD_BYTES = 38
PADDED_PACKET_BYTES = 51
CLOCK_BYTES = 10
POSITION_BYTES = 21
FRAMED = 0x20
UNKNOWN_OUTCOME_RETRY_S = 1.0
SLOWED = 1 - 200e-6  # a key is accepted for longer after its period than before it


class Kind(IntEnum):
    """A datagram's first byte, less the bits that packets and short acks use for other things."""

    PACKET = 0x80
    SHORT_ACK = 0xC0
    LONG_ACK = 0x22
    EXPIRED = 0x23
    HELLO = 0x24
    WELCOME = 0x25
    COOKIE = 0x26
    NEW_KEY = 0x27


class Outcome(IntEnum):
    GRANT = 0  # only in a welcome
    SAVED = 1
    GAP = 2
    BUSY = 3
    SUPERSEDED = 4
    REVOKED = 5
    STALE = 6


DETAILS_BYTES = {
    Outcome.SAVED: POSITION_BYTES + 1,
    Outcome.GAP: 0,
    Outcome.BUSY: 3,
    Outcome.SUPERSEDED: 0,
    Outcome.REVOKED: 0,
    Outcome.STALE: 0,
}


def kind_of(datagram):
    return (datagram[0] & 0xC0 if datagram[0] & 0x80 else datagram[0]) if datagram else None


def number(data):
    return int.from_bytes(data, "big")


class Position(NamedTuple):
    """How many reports are saved, and their running hash."""

    next: int = 0
    hash: bytes = bytes(16)

    @classmethod
    def parse(cls, data):
        return cls(number(data[:5]), data[5:POSITION_BYTES])

    def after(self, *reports):
        running = self.hash
        for report in reports:
            running = hashlib.sha256(running + report).digest()[:16]
        return Position(self.next + len(reports), running)

    def __bytes__(self):
        return self.next.to_bytes(5, "big") + self.hash


class Epoch(NamedTuple):
    period: int
    step: int


class Clock(NamedTuple):
    """A server's epoch, and when its period ends on the vehicle's own clock."""

    epoch: Epoch
    arrived: float
    ends_in_s: float

    @classmethod
    def parse(cls, data, now):
        return cls(Epoch(period=number(data[2:6]), step=number(data[:2])), now, number(data[6:10]) / 1000)

    def epoch_at(self, now, period_s):
        since_its_end_s = (now - self.arrived) * SLOWED - self.ends_in_s
        later = 0 if since_its_end_s < 0 else 1 + int(since_its_end_s // period_s)
        return Epoch(self.epoch.period + later, self.epoch.step)


class Packet(NamedTuple):
    """What a vehicle remembers of a packet, in order to open its ack."""

    number: int
    epoch: Epoch
    first: int
    end: Position | None  # None if it carries no report
    datagram: bytes


@dataclass(frozen=True)
class Ack:
    nonce: bytes
    answers: Packet
    outcome: Outcome
    position: Position | None = None  # of Saved
    saved_now: range = range(0)  # the sequence numbers that this very packet saved
    retry_s: float = 0  # of Busy
    reason: int = 0  # of Busy
    clock: Clock | None = None


@dataclass(frozen=True)
class Grant:
    """What a welcome gives. Its times are on the vehicle's own clock."""

    seed_number: int
    ticket: bytes
    secret: bytes = field(repr=False)
    expires: float
    period_s: float
    clock: Clock
    position: Position

    @classmethod
    def parse(cls, data, now):
        expires_in_s, period_s = number(data[49:53]) / 1000, number(data[53:57]) / 1000
        clock, position = Clock.parse(data[57:67], now), Position.parse(data[67:88])
        return cls(data[0], data[1:17], data[17:49], now + expires_in_s, period_s, clock, position)

    def key(self, epoch):
        name = epoch.period.to_bytes(4, "big") + bytes([epoch.step % 16])
        return hashlib.sha256(self.secret + b"wrenfield 2 key" + name).digest()

    def seal_packet(self, packet_number, epoch, start, reports, padded):
        """Reports that follow the position `start`. Never give the same packet number twice (rule 1)."""
        room = PADDED_PACKET_BYTES - PACKET_OVERHEAD_BYTES if padded or not reports else 0
        framed = len(reports) != 1 or len(reports[0]) < room
        if framed:
            rest = b"".join(len(report).to_bytes(2, "big") + report for report in reports).ljust(room, b"\0")
        else:
            rest = reports[0]
        datagram = self.seal_body(
            packet_number, epoch, framed, (start.next % 65536).to_bytes(2, "big") + rest
        )
        return Packet(packet_number, epoch, start.next, start.after(*reports) if reports else None, datagram)

    def seal_body(self, packet_number, epoch, framed, body):
        first_byte = Kind.PACKET + FRAMED * framed + self.seed_number
        epoch_byte = 16 * (epoch.period % 16) + epoch.step % 16
        header = bytes([first_byte]) + self.ticket + bytes([epoch_byte]) + packet_number.to_bytes(2, "big")
        return header + AESGCMSIV(self.key(epoch)).encrypt(bytes(10) + header[-2:], body, header)

    def open_ack(self, datagram, packets, now):
        """`packets` are those that await an answer, oldest first."""
        if not 26 <= len(datagram) <= MAX_ACK_BYTES:
            return None
        opener = {Kind.SHORT_ACK: self._open_short, Kind.LONG_ACK: self._open_long}.get(kind_of(datagram))
        acks = (opener(datagram, packet, now) for packet in reversed(packets)) if opener else ()
        return next(filter(None, acks), None)

    def _open_short(self, datagram, packet, now):
        if not packet.end or datagram[0] % 64 != packet.number % 64:
            return None
        proven = datagram[:10] + packet.number.to_bytes(2, "big") + bytes(packet.end)
        body = self._open(packet, datagram[1:10], datagram[10:], proven)
        if body is None:
            return None
        saved_now = range(packet.first, packet.end.next)
        return Ack(datagram[1:10], packet, Outcome.SAVED, packet.end, saved_now, clock=clock_in(body, now))

    def _open_long(self, datagram, packet, now):
        nonce = datagram[3:12]
        body = number(datagram[1:3]) == packet.number and self._open(
            packet, nonce, datagram[12:], datagram[:12]
        )
        if not body:
            return None
        if body[0] not in DETAILS_BYTES:
            return Ack(nonce, packet, Outcome.BUSY, retry_s=UNKNOWN_OUTCOME_RETRY_S)
        outcome, details = Outcome(body[0]), body[1:]
        if len(details) < DETAILS_BYTES[outcome]:
            return None
        clock = clock_in(details[DETAILS_BYTES[outcome] :], now)
        if outcome == Outcome.SAVED:
            position = Position.parse(details)
            saved_now = range(position.next - details[POSITION_BYTES], position.next)
            return Ack(nonce, packet, outcome, position, saved_now, clock=clock)
        if outcome == Outcome.BUSY:
            retry_s = number(details[:2]) / 1000
            return Ack(nonce, packet, outcome, retry_s=retry_s, reason=details[2], clock=clock)
        return Ack(nonce, packet, outcome, clock=clock)

    def _open(self, packet, nonce, sealed, associated):
        try:
            return AESGCMSIV(self.key(packet.epoch)).decrypt(b"\x01\0\0" + nonce, sealed, associated)
        except InvalidTag:
            return None


def clock_in(rest, now):
    return Clock.parse(rest, now) if len(rest) >= CLOCK_BYTES else None


def one_packet_of(reports):
    """As many of the leading reports as one packet holds."""
    room, taken = MAX_DATAGRAM_BYTES - PACKET_OVERHEAD_BYTES, []
    for report in reports:
        room -= 2 + len(report)
        if room < 0 or len(taken) == MAX_REPORTS_A_PACKET:
            break
        taken.append(report)
    return taken
