"""Holds this vehicle to the test vectors, which it reads from docs/protocol.md itself."""

import re
import unittest
from pathlib import Path

from handshake import Credentials, Handshake
from wire import Epoch, Grant, Outcome, Position, number

DOCUMENT = Path(__file__).parents[2] / "docs" / "protocol.md"


def read_vectors():
    block = DOCUMENT.read_text().partition("## Test vectors")[2].split("```")[1]
    entries = re.findall(r"^(\S.*?) {2,}((?:\s*[0-9a-f]+\n)+)", block, re.MULTILINE)
    return {name: bytes.fromhex("".join(digits.split())) for name, digits in entries}


class Vectors(unittest.TestCase):
    def setUp(self):
        self.vectors = vectors = read_vectors()
        self.credentials = Credentials(
            private_key=b"\x05" * 32,
            session=number(vectors["session"]),
            issuer=vectors["root public key"][:4],
            signature=vectors["certificate"],
            root=vectors["root public key"],
            series=0,
            handshake_key=vectors["new key"][2:34],
        )
        self.handshake = Handshake(self.credentials, ephemeral_key=b"\x06" * 32)
        self.grant = Grant.parse(self.handshake.open_welcome(vectors["welcome"])[1:], now=0)

    def test_the_handshake_gives_the_documents_hello_and_keys(self):
        self.assertEqual(self.handshake.hello(), self.vectors["hello"])
        self.assertEqual(self.grant.ticket, self.vectors["ticket"])
        self.assertEqual(self.grant.secret, self.vectors["ticket secret"])
        for step in (17, 18):
            self.assertEqual(self.grant.key(Epoch(258, step)), self.vectors[f"key of step {step}"])
        self.assertEqual((self.grant.period_s, self.grant.position), (3600, Position()))
        self.assertEqual(self.grant.clock, (Epoch(258, 17), 0, 50 * 60))

    def packets(self):
        start = Position()
        north, south = start.after(b"north"), start.after(b"north", b"east", b"south")
        rows = [
            (17, start, [], True),
            (17, start, [b"north"], False),
            (17, start, [b"north"], True),
            (17, north, [b"east", b"south"], False),
            (17, north, [b"east", b"south"], True),
            (18, south, [b"west"], False),
        ]
        return [self.grant.seal_packet(n, Epoch(258, step), *rest) for n, (step, *rest) in enumerate(rows)]

    def test_packets_are_the_documents(self):
        packets = self.packets()
        for n, packet in enumerate(packets):
            self.assertEqual(packet.datagram, self.vectors[f"packet {n}"])
        for n in (1, 3, 5):
            self.assertEqual(packets[n].end.hash, self.vectors[f"hash after {n}"])

    def test_acks_say_what_the_document_says(self):
        packets = self.packets()
        expected = [
            (Outcome.SAVED, Position(), [], None),
            (Outcome.SAVED, packets[1].end, [0], None),
            (Outcome.SAVED, packets[1].end, [], None),
            (Outcome.SAVED, packets[3].end, [1, 2], Epoch(258, 18)),
            (Outcome.STALE, None, [], Epoch(258, 18)),
            (Outcome.SAVED, packets[5].end, [3], None),
        ]
        for n, meaning in enumerate(expected):
            ack = self.grant.open_ack(self.vectors[f"ack {n}"], packets, now=0)
            self.assertIs(ack.answers, packets[n])
            epoch = ack.clock and ack.clock.epoch
            self.assertEqual((ack.outcome, ack.position, list(ack.saved_now), epoch), meaning)

    def test_a_new_key_is_taken_only_if_later_and_signed(self):
        new_key = self.vectors["new key"]
        self.assertFalse(self.credentials.adopt(new_key))
        self.assertFalse(self.credentials.adopt(new_key[:1] + b"\x01" + new_key[2:]))
        self.credentials.series = -1
        self.assertTrue(self.credentials.adopt(new_key))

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
