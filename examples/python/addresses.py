"""The group's signed list of addresses, by the rules of "The list of addresses" in docs/protocol.md."""

import os
from ipaddress import IPv4Address, IPv6Address

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from handshake import HandshakeKey
from wire import Kind

LIST_BYTES, SIGNED_BYTES, PLACE_BYTES, ECHO_BYTES = 212, 148, 18, 8
REQUESTS, SPACING_S = 4, 2

Address = tuple[IPv4Address | IPv6Address, int]


class AddressBook:
    def __init__(self) -> None:
        self.signed = b""
        self._root_number = self._named = self._requests_left = 0
        self._not_before = 0.0
        self._echo: bytes | None = None

    def offer(self, signed: bytes, trusted: HandshakeKey) -> None:
        """Rule 1."""
        if len(signed) != LIST_BYTES or not self._lacks(int.from_bytes(signed[:4], "big"), trusted):
            return
        claim = b"wrenfield 4 addresses" + signed[:SIGNED_BYTES]
        try:
            Ed25519PublicKey.from_public_bytes(trusted.root).verify(signed[SIGNED_BYTES:], claim)
        except InvalidSignature:
            return
        self.signed, self._root_number = signed, trusted.id.root_number

    def _lacks(self, serial: int, trusted: HandshakeKey) -> bool:
        is_this_roots: bool = self._root_number == trusted.id.root_number
        return serial > is_this_roots * int.from_bytes(self.signed[:4], "big")

    def beside(self, home: Address) -> list[Address]:
        """Rule 2."""
        listed: list[Address] = []
        for at in range(4, SIGNED_BYTES if self.signed else 0, PLACE_BYTES):
            ip = IPv6Address(self.signed[at : at + 16])
            if port := int.from_bytes(self.signed[at + 16 : at + PLACE_BYTES], "big"):
                listed.append((ip.ipv4_mapped or ip, port))
        return [it for it in listed if home in listed and it != home and it[0].version == home[0].version]

    def on_welcome(self, serial: int, trusted: HandshakeKey) -> None:
        if self._root_number < trusted.id.root_number:  # rule 5
            self.signed = b""
        self._named, self._requests_left, self._not_before = serial, REQUESTS, 0

    def request(self, trusted: HandshakeKey, now: float) -> bytes | None:
        """Rule 3. Call it just after a welcome or a Saved ack."""
        if not self._requests_left or now < self._not_before or not self._lacks(self._named, trusted):
            return None
        self._requests_left, self._not_before = self._requests_left - 1, now + SPACING_S
        self._echo = self._echo or os.urandom(ECHO_BYTES)
        return bytes([Kind.LIST_REQUEST]) + self._echo + bytes(LIST_BYTES)

    def on_reply(self, datagram: bytes, trusted: HandshakeKey) -> None:
        """Rule 4."""
        if datagram[1 : 1 + ECHO_BYTES] == self._echo:
            self._echo = None
            signed = datagram[1 + ECHO_BYTES :]
            if int.from_bytes(signed[:4], "big") >= self._named:
                self.offer(signed, trusted)
