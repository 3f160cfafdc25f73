"""Holds this vehicle to the test vectors, which it reads from docs/protocol.md itself."""

import re
import unittest
from ipaddress import ip_address
from pathlib import Path

import lz4.block
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

from addresses import AddressBook
from handshake import Credentials, Handshake, HandshakeKey
from wire import (
    DECLARATION,
    OVERTAKEN_BY,
    PACKED,
    PACKING,
    Dated,
    Epoch,
    Extra,
    Grant,
    KeyId,
    Outcome,
    Position,
    number,
)

DOCUMENT = Path(__file__).parents[2] / "docs" / "protocol.md"


def read_vectors():
    block = DOCUMENT.read_text().partition("## Test vectors")[2].split("```")[1]
    entries = re.findall(r"^(\S.*?) {2,}((?:\s*[0-9a-f]+\n)+)", block, re.MULTILINE)
    return {name: bytes.fromhex("".join(digits.split())) for name, digits in entries}


def credentials_in(vectors):
    return Credentials(
        private_key=b"\x05" * 32,
        session=number(vectors["session"]),
        issuer=vectors["root public key"][:4],
        signature=vectors["certificate"],
        handshake_key=HandshakeKey.parse(vectors["handshake key"]),
        pass_=vectors["pass"],
    )


class Vectors(unittest.TestCase):
    def setUp(self):
        self.vectors = vectors = read_vectors()
        self.credentials = credentials_in(vectors)
        self.handshake = Handshake(self.credentials, ephemeral_key=b"\x06" * 32)
        self.grant = Grant.parse(self.handshake.open_welcome(vectors["welcome"])[1:], now=0)

    def test_the_list_that_a_welcome_names_is_fetched_and_taken_unless_it_is_altered(self):
        named = Grant.parse(self.handshake.open_welcome(self.vectors["naming welcome"])[1:], now=0)
        self.assertEqual((named.features, named.list_serial, self.grant.list_serial), (7, 1_800_000_001, 0))
        book, key, signed = AddressBook(), self.credentials.handshake_key, self.vectors["list"][9:]
        book.on_welcome(named.list_serial, key)
        home, further = ((ip_address(it), 7100) for it in ("192.0.2.1", "198.51.100.1"))

        book.on_reply(b"\x4a" + book.request(key, 0)[1:9] + signed[:20] + b"\1" + signed[21:], key)
        self.assertIsNone(book.request(key, 1))
        request = book.request(key, 2)
        book.on_reply(self.vectors["list"], key)
        self.assertEqual((book.signed, len(request)), (b"", len(self.vectors["list"])))

        book.on_reply(b"\x4a" + request[1:9] + signed, key)
        self.assertEqual((book.beside(home), book.beside((home[0], 7101))), ([further], []))
        self.assertIsNone(book.request(key, 4))

    def test_a_list_that_is_older_than_the_welcome_named_is_not_taken(self):
        book, key = AddressBook(), self.credentials.handshake_key
        book.on_welcome(1_800_000_002, key)
        book.on_reply(b"\x4a" + book.request(key, 0)[1:9] + self.vectors["list"][9:], key)
        self.assertEqual(book.signed, b"")

    def test_the_handshake_gives_the_documents_hello_and_keys(self):
        self.assertEqual(self.handshake.hello(), self.vectors["hello"])
        self.assertEqual(self.grant.ticket, self.vectors["ticket"])
        self.assertEqual(self.grant.secret, self.vectors["ticket secret"])
        for step, nth in ((17, 0), (18, 5)):
            self.assertEqual(self.grant.packet_key(Epoch(258, step)), self.vectors[f"packet key {step}"])
            self.assertEqual(self.grant.ack_key(Epoch(258, step), nth), self.vectors[f"ack key {nth}"])
        self.assertEqual((self.grant.period_s, self.grant.position), (3600, Position()))
        self.assertEqual(self.grant.clock, (Epoch(258, 17), 0, 50 * 60))

    def test_a_cookie_is_answered_with_the_pass(self):
        self.assertTrue(self.handshake.take_cookie(self.vectors["cookie"]))
        self.assertEqual(self.handshake.hello(), self.vectors["second hello"])

    def packets(self):
        start = Position()
        north, south = start.after(b"north"), start.after(b"north", b"east", b"south")
        rows = [
            (17, start, [], True, [Extra(DECLARATION, b"\x00\x05")]),
            (17, start, [b"north"], False),
            (17, start, [b"north"], True),
            (17, north, [b"east", b"south"], False),
            (17, north, [b"east", b"south"], True),
            (18, south, [b"west"], False),
            (18, south.after(b"west"), [b"home"], False, [Extra(64, b"ready for a command")]),
        ]
        return [self.grant.seal_packet(n, Epoch(258, step), *rest) for n, (step, *rest) in enumerate(rows)]

    def test_packets_are_the_documents(self):
        packets = self.packets()
        for n, packet in enumerate(packets):
            self.assertEqual(packet.datagram, self.vectors[f"packet {n}"])
        for n in (1, 3, 5, 6):
            self.assertEqual(packets[n].end.hash, self.vectors[f"hash after {n}"])

    def test_a_packed_packet_unpacks_to_what_the_documents_does(self):
        grant = Grant.parse(self.handshake.open_welcome(self.vectors["later welcome"])[1:], now=0)
        self.assertEqual((self.grant.features & PACKING, grant.features & PACKING), (0, PACKING))
        reports = [f"stopped at door {door} of the depot".encode() for door in (1, 2, 3)]
        ours = grant.seal_packet(7, Epoch(258, 18), Position(5), reports, False).datagram
        for packet in (ours, self.vectors["packet 7"]):
            cipher = AESGCMSIV(grant.packet_key(Epoch(258, 18)))
            body = cipher.decrypt(bytes(10) + packet[18:20], packet[20:], packet[:20])
            self.assertEqual(body[:3], b"\x00\x05" + PACKED)
            plain = b"".join(b"\x00\x1e" + report for report in reports)
            self.assertEqual(lz4.block.decompress(body[3:], uncompressed_size=len(plain)), plain)

    def test_ages_are_the_documents(self):
        grant = Grant.parse(self.handshake.open_welcome(self.vectors["later welcome"])[1:], now=0)
        reports = [Dated(it) for it in (b"gate", b"yard", b"dock")]
        for report, made in zip(reports, (0, 5, 5), strict=True):
            report.made = made
        extras = [Extra(OVERTAKEN_BY, b"\x03")]
        packet = grant.seal_packet(8, Epoch(258, 18), Position(8), reports, False, extras, now=3600)
        self.assertEqual(packet.datagram, self.vectors["packet 8"])

    def test_acks_say_what_the_document_says(self):
        packets = self.packets()
        expected = [
            (Outcome.SAVED, Position(), [], None),
            (Outcome.SAVED, packets[1].end, [0], None),
            (Outcome.SAVED, packets[1].end, [], None),
            (Outcome.SAVED, packets[3].end, [1, 2], Epoch(258, 18)),
            (Outcome.STALE, None, [], Epoch(258, 18)),
            (Outcome.SAVED, packets[5].end, [3], None),
            (Outcome.SAVED, packets[6].end, [4], Epoch(258, 18)),
        ]
        for n, meaning in enumerate(expected):
            ack = self.grant.open_ack(self.vectors[f"ack {n}"], packets, now=0)
            self.assertIs(ack.answers, packets[n])
            epoch = ack.clock and ack.clock.epoch
            self.assertEqual((ack.outcome, ack.position, list(ack.saved_now), epoch), meaning)
            self.assertEqual(ack.extras, ((65, b"honk"), (66, b"")) if n == 6 else ())

    def test_a_new_key_is_taken_only_if_later_and_signed_by_the_right_root(self):
        old, new = self.credentials.handshake_key, self.handshake.offered_key(self.vectors["new key"])
        self.assertEqual((old.id, new.id), ((2, 1_800_000_000), (257, 1_700_000_000)))
        self.assertFalse(new._replace(public=bytes(32)).may_replace(old))
        self.assertFalse(new.may_replace(old._replace(successor=old.root)))
        earlier = old._replace(id=KeyId(series=9, date=1))
        self.assertTrue(old.may_replace(earlier))
        self.assertFalse(old.may_replace(earlier._replace(successor=old.root)))
        self.assertEqual(
            [self.credentials.adopt(key) for key in (old, new, new, old)], [False, True, False, False]
        )

    def test_a_reply_with_any_byte_altered_does_not_open(self):
        def open_ack(datagram):
            return self.grant.open_ack(datagram, self.packets(), now=0)

        openers = {"welcome": self.handshake.open_welcome, "ack 2": open_ack, "ack 3": open_ack}
        for name, opener in openers.items():
            for at in range(1, len(self.vectors[name])):
                altered = bytearray(self.vectors[name])
                altered[at] ^= 1
                self.assertIsNone(opener(bytes(altered)), f"{name}, byte {at}")


if __name__ == "__main__":
    unittest.main()
