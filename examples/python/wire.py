"""The datagrams of docs/protocol.md, as a vehicle writes and reads them.

Whatever reads a datagram gives None for one that is malformed or forged.
"""

from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple

import xxhash
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

MAX_REPORT_BYTES = 1024
MAX_DATAGRAM_BYTES = 1200
MAX_REPORTS_A_PACKET = 255
PACKET_OVERHEAD_BYTES = 48
ACK_BYTES = 48
ACK_WITH_GRANT_BYTES = 141

FRAMED = 0x01
WANTS_GRANT = 0x02
COLLECT = 0x80


class Kind(IntEnum):
    """A datagram's first byte."""

    PACKET = 0x11
    ACK = 0x12
    EXPIRED = 0x13
    HELLO = 0x14
    WELCOME = 0x15
    COOKIE = 0x16
    NEW_KEY = 0x17


class Outcome(IntEnum):
    SAVED = 1
    GAP = 2
    BUSY = 3
    SUPERSEDED = 4
    REVOKED = 5


def number(data):
    return int.from_bytes(data, "big")


class Position(NamedTuple):
    """How many reports are saved, and their running hash."""

    next: int = 0
    hash: int = 0

    def after(self, report):
        return Position(self.next + 1, xxhash.xxh64_intdigest(report, seed=self.hash))


@dataclass(frozen=True)
class Ack:
    nonce: bytes
    outcome: Outcome
    collect: bool
    answers: int  # a packet number
    position: Position | None  # of Saved and Gap
    saved_now: range  # the sequence numbers that this very packet saved
    retry_s: float  # of Busy
    grant: "Grant | None"


@dataclass(frozen=True)
class Grant:
    """A session's keys for one epoch. Its times are on the vehicle's own clock."""

    epoch: bytes
    ticket: bytes
    packet_key: bytes = field(repr=False)
    ack_key: bytes = field(repr=False)
    starts: float
    ends: float

    @classmethod
    def parse(cls, data, now):
        starts, ends = (now + number(ms) / 1000 for ms in (data[85:89], data[89:93]))
        return cls(data[:5], data[5:21], data[21:53], data[53:85], starts, ends)

    def seal_packet(self, packet_number, first, reports, wants_grant=False):
        """The caller must never give the same packet number twice (rule 1)."""
        header = bytes([Kind.PACKET]) + self.epoch + self.ticket + packet_number.to_bytes(4, "big")
        if len(reports) == 1 and not wants_grant:
            flags, rest = 0, reports[0]
        else:
            flags = FRAMED
            rest = b"".join(len(report).to_bytes(2, "big") + report for report in reports)
        if wants_grant:
            # No reply is longer than what it answers, so make room for the grant.
            flags |= WANTS_GRANT
            rest = rest.ljust(ACK_WITH_GRANT_BYTES - PACKET_OVERHEAD_BYTES, b"\0")
        body = bytes([flags]) + first.to_bytes(5, "big") + rest
        return header + AESGCMSIV(self.packet_key).encrypt(bytes(8) + header[-4:], body, header)

    def open_ack(self, datagram, now):
        if len(datagram) not in (ACK_BYTES, ACK_WITH_GRANT_BYTES) or datagram[0] != Kind.ACK:
            return None
        header, nonce = datagram[:11], datagram[1:11]
        try:
            body = AESGCMSIV(self.ack_key).decrypt(bytes(2) + nonce, datagram[11:], header)
            outcome = Outcome(body[0] & ~COLLECT)
        except (InvalidTag, ValueError):
            return None
        details, grant = body[5:21], body[21:]
        position = Position(number(details[:5]), number(details[5:13]))
        first = position.next - number(details[13:15])
        return Ack(
            nonce=nonce,
            outcome=outcome,
            collect=bool(body[0] & COLLECT),
            answers=number(body[1:5]),
            position=position if outcome in (Outcome.SAVED, Outcome.GAP) else None,
            saved_now=range(first, first + details[15]) if outcome == Outcome.SAVED else range(0),
            retry_s=number(details[:2]) / 1000 if outcome == Outcome.BUSY else 0,
            grant=Grant.parse(grant, now) if grant else None,
        )


def one_packet_of(reports):
    """As many of the leading reports as one packet holds."""
    room, taken = MAX_DATAGRAM_BYTES - PACKET_OVERHEAD_BYTES, []
    for report in reports:
        room -= 2 + len(report)
        if room < 0 or len(taken) == MAX_REPORTS_A_PACKET:
            break
        taken.append(report)
    return taken
