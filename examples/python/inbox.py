"""Commands, from docs/commands.md: fetches each, checks it, hands it over once, and sends its receipt.

It touches no socket or clock, and asks for one short piece at a time, so it needs no rule for narrow paths.
"""

import hashlib
from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

WAITING, FETCH, RECEIPT, DIGEST, DIGEST_OF_A_FAILURE, FILLER = 16, 17, 18, 19, 20, 0
MAX_RESULT_BYTES = 192
FILLER_BYTES = 212  # with the fetch, they make a packet of 256
RECEIPT_AND_DIGEST_BYTES = 213  # the most that a narrow path has room for
REMEMBERED = 32
RECORD_KIND = b"\x00\x02\x0acredential"
SENDER_SUFFIX = b".sender.wrenfield"


class Outcome(IntEnum):
    RECEIVED = 1
    DONE = 2
    UNTRUSTED = 3
    REPEAT = 4
    TOO_OLD = 5


class Command(NamedTuple):
    id: bytes
    issued_ms: int
    expires_ms: int
    setting: str
    payload: bytes
    sender: str

    def digest(self) -> bytes:
        """Tells the group which command a receipt means, if a restore has let another take its id."""
        setting, length = self.setting.encode(), len(self.payload).to_bytes(2, "big")
        undated = self.id + bytes(16) + bytes([len(setting)]) + setting + length + self.payload
        return hashlib.sha256(hashlib.sha256(undated).digest()[:8] + self.sender.encode()).digest()[:8]


class Fields:
    """Reads from the front of some bytes, and raises ValueError at their end."""

    def __init__(self, data: bytes) -> None:
        self.rest = data

    def take(self, length: int) -> bytes:
        field, self.rest = self.rest[:length], self.rest[length:]
        if len(field) < length:
            raise ValueError("it is too short")
        return field

    def number(self, length: int) -> int:
        return int.from_bytes(self.take(length), "big")

    def skip_varint(self) -> None:
        while self.number(1) >= 0x80:
            pass


def is_signed(key: bytes, signature: bytes, claim: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, claim)
    except InvalidSignature:
        return False
    return True


def open_envelope(envelope: bytes, session: int, roots: tuple[bytes, bytes]) -> Command | None:
    """The command, if a sender that one of the roots vouches for has signed it for this session."""
    fields = Fields(envelope)
    try:
        head = fields.take(16), fields.number(8), fields.number(8)
        setting, payload = fields.take(fields.number(1)).decode(), fields.take(fields.number(2))
        digest = hashlib.sha256(envelope[: len(envelope) - len(fields.rest)]).digest()
        signature, root_signature, record = fields.take(64), fields.take(64), fields.rest
        kind = fields.take(len(RECORD_KIND))
        fields.skip_varint()
        holder = fields.take(fields.number(1))
        fields.skip_varint()
        key, _root_number, revoked = fields.take(fields.number(1)), fields.number(1), fields.number(1)
        is_genuine = (
            kind == RECORD_KIND
            and holder.endswith(SENDER_SUFFIX)
            and not (revoked or any(fields.rest))
            and any(is_signed(root, root_signature, b"wrenfield statement" + record) for root in roots)
            and is_signed(key, signature, b"wrenfield command" + session.to_bytes(8, "big") + digest)
        )
        sender = holder.removesuffix(SENDER_SUFFIX).decode()
    except ValueError:
        return None
    return Command(*head, setting, payload, sender) if is_genuine else None


@dataclass
class Inbox:
    """On a real vehicle, store the first six fields durably whenever they change."""

    command: Command | None = None  # the application has yet to finish it
    receipt: bytes | None = None  # the group has yet to save it
    digest: bytes = b""  # of the receipt's command, unless that was rejected
    has_failed: bool = False  # of the same command
    finished: dict[bytes, int] = field(default_factory=dict)  # ids, and when each was signed
    floor_ms: int = 0
    is_waiting: bool = False  # set it to ask the group, as a parked vehicle must
    _label: bytes = b""
    _envelope: bytes = b""

    def finish(self, result: bytes, *, failed: bool = False) -> None:
        if self.command is None or len(result) > MAX_RESULT_BYTES:
            raise ValueError("there is no command, or its result is too long")
        self.finished[self.command.id] = self.command.issued_ms
        if len(self.finished) > REMEMBERED:
            oldest = min(self.finished, key=self.finished.__getitem__)
            self.floor_ms = max(self.floor_ms, self.finished.pop(oldest))
        self.receipt = self.command.id + bytes([Outcome.DONE]) + result
        self.command, self.has_failed = None, failed

    def request(self) -> list[tuple[int, bytes]]:
        """The extras of the next empty packet, if one is due."""
        if self.receipt is not None:
            digest = self.digest[: RECEIPT_AND_DIGEST_BYTES - len(self.receipt)]
            kind = DIGEST_OF_A_FAILURE if self.has_failed else DIGEST
            return [(RECEIPT, self.receipt)] + [(kind, digest)] * bool(digest)
        if self.is_waiting and self.command is None:
            return [(FETCH, len(self._envelope).to_bytes(2, "big")), (FILLER, bytes(FILLER_BYTES))]
        return []

    def on_reply(self, body: bytes, session: int, roots: tuple[bytes, bytes]) -> bool:
        """Call it only for the answer to what `request` gives now. False means: ask again, but back off."""
        self.is_waiting, was_a_receipt, self.receipt = body[0] > 0, self.receipt is not None, None
        if was_a_receipt or len(body) < 13:
            return was_a_receipt or not self.is_waiting
        fields = Fields(body[1:])
        label, total, offset = fields.take(8), fields.number(2), fields.number(2)
        if label != self._label:
            self._label, self._envelope = label, b""
        if offset == len(self._envelope):
            self._envelope += fields.rest
        if len(self._envelope) >= total:
            envelope, self._envelope = self._envelope, b""
            self.receipt = envelope[:16] + bytes([self._take(open_envelope(envelope, session, roots))])
        return True

    def _take(self, command: Command | None) -> Outcome:
        self.digest, self.has_failed = b"", False
        if command is None:
            return Outcome.UNTRUSTED
        if command.id in self.finished:
            return Outcome.REPEAT
        if command.issued_ms <= self.floor_ms:
            return Outcome.TOO_OLD
        self.command, self.digest = command, command.digest()
        return Outcome.RECEIVED
