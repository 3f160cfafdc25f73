"""The datagrams of docs/protocol.md, as a vehicle writes and reads them.

Whatever reads a datagram gives None for one that is malformed or forged.
"""

import hashlib
from dataclasses import dataclass, field
from enum import IntEnum
from itertools import islice
from typing import NamedTuple

import lz4.block
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

MAX_REPORT_BYTES = 1024
MAX_DATAGRAM_BYTES = 1200
MAX_UNPACKED_BYTES = 2048
MAX_ACK_BYTES = 256
MAX_REPORTS_A_PACKET = 255
PACKET_OVERHEAD_BYTES = 38
MIN_PACKET_BYTES = 42
PADDED_PACKET_BYTES = 54
CLOCK_BYTES = 10
POSITION_BYTES = 21
FRAMED = 0x20
EXTRA = 0x80
PACKED = b"\x7f"
PACKING, AGES, SURE_POINTERS = 0x01, 0x02, 0x04  # features
MAX_AGE_S = 2**23 - 1
FILLER, DECLARATION, ACKNOWLEDGED, OVERTAKEN_BY, PREFACE = 0, 1, 3, 5, 6
FIRST_APPLICATION_EXTRA = 64
OVER_QUOTA, DISKS_FULL = 1, 2
UNKNOWN_OUTCOME_RETRY_S = 1.0
SLOWED = 1 - 200e-6  # a key is accepted for longer after its period than before it


class Kind(IntEnum):
    """A datagram's first byte, less the bits that packets and short acks use for other things."""

    PACKET = 0x80
    SHORT_ACK = 0xC0
    LONG_ACK = 0x42
    EXPIRED = 0x43
    HELLO = 0x44
    WELCOME = 0x45
    COOKIE = 0x46
    NEW_KEY = 0x47
    MAIL = 0x48
    LIST_REQUEST = 0x49
    LIST = 0x4A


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


class Dated(bytes):
    """A report that knows when it was made, on the clock that `now` is read from."""

    made: float


def age_of(report, now):
    """In whole seconds, or 0 if that is not known."""
    age = int(now - report.made) if isinstance(report, Dated) and now is not None else 0
    return age if 0 <= age <= MAX_AGE_S else 0


def frames_of(reports, now):
    last_age = 0
    for report in reports:
        step, last_age = age_of(report, now) - last_age, age_of(report, now)
        step_bytes = max(step, ~step).bit_length() // 8 + 1 if step else 0
        prefix = (2048 * step_bytes + len(report)).to_bytes(2, "big")
        yield prefix + step.to_bytes(step_bytes, "big", signed=True) + report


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


class KeyId(NamedTuple):
    """Names a handshake key."""

    series: int
    date: int

    @classmethod
    def parse(cls, data):
        return cls(number(data[:2]), number(data[2:6]))

    @property
    def root_number(self):
        return self.series >> 8

    def is_after(self, other):
        return (self.root_number, self.date) > (other.root_number, other.date)

    def __bytes__(self):
        return self.series.to_bytes(2, "big") + self.date.to_bytes(4, "big")


class Extra(NamedTuple):
    type: int
    value: bytes

    def __bytes__(self):
        return bytes([EXTRA + self.type, len(self.value)]) + self.value


class Epoch(NamedTuple):
    period: int
    step: int

    def is_ahead_of(self, other):
        steps = steps_between(other, self)
        return 0 < steps < 32768 or (steps == 0 and self.period > other.period)


def steps_between(earlier, later):
    return (later.step - earlier.step) % 65536


class Clock(NamedTuple):
    """A server's epoch, and when its period ends on the vehicle's own clock."""

    epoch: Epoch
    arrived: float
    ends_in_s: float

    @classmethod
    def parse(cls, data, now):
        return cls(Epoch(period=number(data[2:6]), step=number(data[:2])), now, number(data[6:10]) / 1000)

    def time_at(self, now, period_s):
        """Seconds since period 0 began."""
        on_arrival = (self.epoch.period + 1) * period_s - min(self.ends_in_s, period_s)
        return on_arrival + (now - self.arrived) * SLOWED

    def epoch_at(self, now, period_s):
        period = max(self.epoch.period, int(self.time_at(now, period_s) // period_s))
        return Epoch(period % 2**32, self.epoch.step)


class Packet(NamedTuple):
    """What a vehicle remembers of a packet, in order to open its ack."""

    number: int
    epoch: Epoch
    first: int
    end: Position | None  # None if it carries no report
    datagram: bytes
    ack_key_ends: float = float("inf")  # set when it is sent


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
    extras: tuple[Extra, ...] = ()

    def says_overloaded(self):
        return self.outcome == Outcome.BUSY and self.reason not in (OVER_QUOTA, DISKS_FULL)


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
    features: int = 0
    list_serial: int = 0

    @classmethod
    def parse(cls, data, now):
        expires_in_s, period_s = number(data[49:53]) / 1000, number(data[53:57]) / 1000
        clock, position = Clock.parse(data[57:67], now), Position.parse(data[67:88])
        expires, features = now + expires_in_s, number(data[88:89])
        serial = number(data[89:93]) if len(data) >= 93 else 0
        return cls(data[0], data[1:17], data[17:49], expires, period_s, clock, position, features, serial)

    def packet_key(self, epoch):
        return self._key(b"wrenfield 3 packet", epoch)

    def ack_key(self, epoch, packet_number):
        return self._key(b"wrenfield 3 ack", epoch, packet_number.to_bytes(2, "big"))

    def _key(self, label, epoch, detail=b""):
        name = epoch.period.to_bytes(4, "big") + bytes([epoch.step % 16])
        return hashlib.sha256(self.secret + label + name + detail).digest()

    def seal_packet(self, packet_number, epoch, start, reports, padded, extras=(), now=None):
        """Reports that follow the position `start`. Never give the same packet number twice (rule 1)."""
        room = (PADDED_PACKET_BYTES if padded or not reports else MIN_PACKET_BYTES) - PACKET_OVERHEAD_BYTES
        now = now if self.features & AGES else None
        if is_framed := bool(
            extras or len(reports) != 1 or len(reports[0]) < room or age_of(reports[0], now)
        ):
            head, frames = b"".join(map(bytes, extras)), self._frames(reports, now)
            while frames.startswith(PACKED) and len(head + frames) < room:  # nothing may follow a block
                head += bytes(Extra(FILLER, b""))
            rest = (head + frames).ljust(room, b"\0")
        else:
            rest = reports[0]
        datagram = self.seal_body(
            packet_number, epoch, is_framed, (start.next % 65536).to_bytes(2, "big") + rest
        )
        return Packet(packet_number, epoch, start.next, start.after(*reports) if reports else None, datagram)

    def _frames(self, reports, now):
        plain = b"".join(frames_of(reports, now if self.features & AGES else None))
        if self.features & PACKING and 1 < len(reports) and len(plain) <= MAX_UNPACKED_BYTES:
            return min(plain, PACKED + lz4.block.compress(plain, store_size=False), key=len)
        return plain

    def one_packet_of(self, reports, max_bytes, now=None):
        """As many of the leading reports as a packet of that length holds, but at least one."""
        room, taken = max_bytes - PACKET_OVERHEAD_BYTES, []
        for report in islice(reports, MAX_REPORTS_A_PACKET):
            if taken and len(self._frames([*taken, report], now)) > room:
                break
            taken.append(report)
        return taken

    def seal_body(self, packet_number, epoch, framed, body):
        first_byte = Kind.PACKET + FRAMED * framed + self.seed_number
        epoch_byte = 16 * (epoch.period % 16) + epoch.step % 16
        header = bytes([first_byte]) + self.ticket + bytes([epoch_byte]) + packet_number.to_bytes(2, "big")
        return header + AESGCMSIV(self.packet_key(epoch)).encrypt(bytes(10) + header[-2:], body, header)

    def open_ack(self, datagram, packets, now):
        """`packets` are those that await an answer, oldest first."""
        if not 29 <= len(datagram) <= MAX_ACK_BYTES:
            return None
        opener = {Kind.SHORT_ACK: self._open_short, Kind.LONG_ACK: self._open_long}.get(kind_of(datagram))
        acks = (opener(datagram, packet, now) for packet in reversed(packets)) if opener else ()
        return next(filter(None, acks), None)

    def open_mail(self, datagram, packet):
        """The body of the reply to an inbox's request."""
        is_its = len(datagram) > 31 and number(datagram[1:3]) == packet.number
        return self._open(packet, datagram[3:15], datagram[15:], datagram[:15]) if is_its else None

    def _open_short(self, datagram, packet, now):
        if not packet.end or datagram[0] % 64 != packet.number % 64:
            return None
        proven = datagram[:13] + packet.number.to_bytes(2, "big") + bytes(packet.end)
        body = self._open(packet, datagram[1:13], datagram[13:], proven)
        if body is None:
            return None
        saved_now = range(packet.first, packet.end.next)
        return Ack(
            datagram[1:13], packet, Outcome.SAVED, packet.end, saved_now, **clock_and_extras(body, now)
        )

    def _open_long(self, datagram, packet, now):
        nonce = datagram[3:15]
        body = number(datagram[1:3]) == packet.number and self._open(
            packet, nonce, datagram[15:], datagram[:15]
        )
        if not body:
            return None
        if body[0] not in DETAILS_BYTES:
            return Ack(nonce, packet, Outcome.BUSY, retry_s=UNKNOWN_OUTCOME_RETRY_S)
        outcome, details = Outcome(body[0]), body[1:]
        if len(details) < DETAILS_BYTES[outcome]:
            return None
        tail = clock_and_extras(details[DETAILS_BYTES[outcome] :], now)
        if outcome == Outcome.SAVED:
            position = Position.parse(details)
            saved_now = range(position.next - details[POSITION_BYTES], position.next)
            return Ack(nonce, packet, outcome, position, saved_now, **tail)
        if outcome == Outcome.BUSY:
            retry_s = number(details[:2]) / 1000
            return Ack(nonce, packet, outcome, retry_s=retry_s, reason=details[2], **tail)
        return Ack(nonce, packet, outcome, **tail)

    def _open(self, packet, nonce, sealed, associated):
        try:
            return AESGCMSIV(self.ack_key(packet.epoch, packet.number)).decrypt(nonce, sealed, associated)
        except InvalidTag:
            return None


def clock_and_extras(tail, now):
    """The fields of an ack that follow its details."""
    if len(tail) < CLOCK_BYTES:
        return {}
    extras, rest = [], tail[CLOCK_BYTES:]
    while len(rest) >= 2 and rest[0] >= EXTRA and len(rest) >= (end := 2 + rest[1]):
        extras.append(Extra(rest[0] - EXTRA, rest[2:end]))
        rest = rest[end:]
    return {"clock": Clock.parse(tail, now), "extras": tuple(extras)}
