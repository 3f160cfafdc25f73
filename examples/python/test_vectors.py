"""Holds this vehicle to the test vectors, which it reads from docs/protocol.md itself."""

import re
import unittest
from pathlib import Path

from handshake import Credentials, Handshake
from wire import Grant, Outcome, Position, number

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
        self.assertEqual(self.grant.packet_key, self.vectors["packet key"])
        self.assertEqual(self.grant.ack_key, self.vectors["ack key"])
        self.assertEqual((self.grant.starts, self.grant.ends), (0, 50 * 60))

    def test_packets_and_acks_are_the_documents(self):
        position = Position()
        for n, reports in enumerate([[], [b"north"], [b"east", b"south"]]):
            packet = self.grant.seal_packet(n, position.next, reports, wants_grant=n == 2)
            self.assertEqual(packet, self.vectors[f"packet {n}"])
            sent = range(position.next, position.next + len(reports))
            for report in reports:
                position = position.after(report)
            self.assertEqual(position.hash, number(self.vectors[f"hash after {n}"]))
            ack = self.grant.open_ack(self.vectors[f"ack {n}"], now=0)
            self.assertEqual((ack.outcome, ack.answers), (Outcome.SAVED, n))
            self.assertEqual((ack.position, ack.saved_now), (position, sent))
        self.assertEqual(number(ack.grant.epoch[1:4]), 259)

    def test_a_new_key_is_taken_only_if_later_and_signed(self):
        new_key = self.vectors["new key"]
        self.assertFalse(self.credentials.adopt(new_key))
        self.assertFalse(self.credentials.adopt(new_key[:1] + b"\x01" + new_key[2:]))
        self.credentials.series = -1
        self.assertTrue(self.credentials.adopt(new_key))

    def test_a_reply_with_any_byte_altered_does_not_open(self):
        openers = {"welcome": self.handshake.open_welcome, "ack 2": lambda d: self.grant.open_ack(d, 0)}
        for name, opener in openers.items():
            for at in range(1, len(self.vectors[name])):
                altered = bytearray(self.vectors[name])
                altered[at] ^= 1
                self.assertIsNone(opener(bytes(altered)), f"{name}, byte {at}")


if __name__ == "__main__":
    unittest.main()
