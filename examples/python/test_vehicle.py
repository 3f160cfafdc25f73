"""The rules that a healthy group never tries, with acks sealed under the test vectors' ticket."""

import unittest
from functools import partial
from random import Random
from unittest.mock import patch

from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

from handshake import Handshake
from test_vectors import credentials_in, read_vectors
from vehicle import Vehicle
from wire import Epoch, Kind, Outcome, Position, kind_of

START = Position()
BUSY_FOR_A_MINUTE = bytes([Outcome.BUSY]) + (60_000).to_bytes(2, "big") + bytes(1)


def stale(period, step, ends_in_ms=1_000_000):
    clock = step.to_bytes(2, "big") + period.to_bytes(4, "big") + ends_in_ms.to_bytes(4, "big")
    return bytes([Outcome.STALE]) + clock


def saved(position):
    return bytes([Outcome.SAVED]) + bytes(position) + bytes(1)


class Rules(unittest.TestCase):
    def setUp(self, position=START):
        vectors = read_vectors()
        self.vehicle = Vehicle(credentials_in(vectors), [b"x" * 100] * 300, position)
        with patch("vehicle.Handshake", partial(Handshake, ephemeral_key=b"\x06" * 32)):
            self.vehicle.poll(0)
        self.vehicle.receive(vectors["welcome"], 0)
        self.grant = self.vehicle.ticket.grant

    def send(self, now):
        self.assertEqual(kind_of(self.vehicle.poll(now)), Kind.PACKET)
        return self.vehicle.ticket.remembered[-1]

    def answer(self, packet, body, now):
        header = bytes([Kind.LONG_ACK]) + packet.number.to_bytes(2, "big") + bytes(12)
        sealed = AESGCMSIV(self.grant.ack_key(packet.epoch, packet.number)).encrypt(bytes(12), body, header)
        self.vehicle.receive(header + sealed, now)

    def test_a_late_busy_is_obeyed_once_and_no_other_ack_cuts_it_short(self):
        first, second = self.send(0), self.send(1)
        self.answer(first, BUSY_FOR_A_MINUTE, 1)
        self.answer(second, saved(second.end), 1)
        self.assertIsNone(self.vehicle.poll(60))
        self.answer(first, BUSY_FOR_A_MINUTE, 90)
        self.send(91)

    def test_a_clock_puts_the_time_back_only_with_a_later_step(self):
        packet = self.send(0)
        for clock, epoch in (
            (stale(260, 17, ends_in_ms=2**32 - 1), Epoch(260, 17)),
            (stale(259, 17), Epoch(260, 17)),
            (stale(200, 18), Epoch(200, 18)),
            (stale(300, 17), Epoch(200, 18)),
        ):
            self.answer(packet, clock, 0)
            self.assertEqual(self.vehicle.ticket.epoch(1), epoch)

    def test_a_forged_clock_is_undone_by_a_handshake(self):
        self.answer(self.send(0), stale(258, 20), 0)
        self.answer(self.send(0), stale(258, 17), 0)
        self.assertEqual(kind_of(self.vehicle.poll(1)), Kind.HELLO)

    def test_a_group_that_is_behind_is_told_what_it_had_acknowledged(self):
        acknowledged = Position().after(b"north", b"east")
        self.setUp(acknowledged)
        for now in (0, 1):
            packet = self.send(now)
            header, sealed = packet.datagram[:20], packet.datagram[20:]
            cipher = AESGCMSIV(self.grant.packet_key(packet.epoch))
            body = cipher.decrypt(bytes(10) + header[-2:], sealed, header)
            self.assertEqual(body[2:], b"\x83\x15" + bytes(acknowledged))
        self.answer(packet, saved(Position()), 1)
        self.assertTrue(self.vehicle.group_was_behind)

    def test_held_reports_share_a_packet(self):
        ticket, self.vehicle = self.vehicle.ticket, Vehicle(self.vehicle.credentials, [], START, hold_s=30)
        self.vehicle.ticket = ticket
        self.vehicle._end_handshake(0)
        for now in range(0, 30, 5):
            self.vehicle.push(b"moving")
            self.assertIsNone(self.vehicle.poll(now))
        self.assertEqual(self.send(30).end.next, 6)

    def test_an_urgent_report_follows_only_what_has_been_sent(self):
        self.vehicle._held_and_sent = 0
        first = self.send(0)
        self.vehicle.push(b"SOS", urgent=True)
        self.answer(first, saved(first.end), 0)
        packet = self.send(1)
        self.assertEqual(packet.end, first.end.after(b"SOS"))
        self.answer(packet, saved(packet.end), 1)
        self.assertEqual((len(self.vehicle.held), len(self.vehicle.urgent)), (300 - first.end.next, 0))

    def test_an_urgent_report_keeps_its_place_though_an_empty_packet_opens_the_ticket(self):
        self.vehicle.held.clear()
        self.vehicle.ticket.opened_at, self.vehicle._held_and_sent = None, 0
        self.vehicle.push(b"moving")
        self.vehicle.push(urgent := Random(1).randbytes(800), urgent=True)
        now = 0
        while (packet := self.send(now)).end is not None:
            now += 3
        self.answer(packet, saved(START), now)
        ends = {self.send(now + 3 * nth).end for nth in range(1, 30)}
        self.assertEqual(ends - {None}, {START.after(urgent)})

    def test_in_a_crowd_a_retry_waits_for_the_next_report(self):
        self.vehicle.held.clear()
        self.vehicle._held_and_sent = 0
        for now in (0, 5, 10):
            self.vehicle.push(b"moving")
            self.send(now)
            retry = self.send(now + 1)
            self.answer(retry, saved(retry.end), now + 1)
        self.vehicle.push(b"moving")
        self.send(15)
        self.assertIsNone(self.vehicle.poll(20))
        self.vehicle.push(b"moving")
        self.assertEqual(self.send(20).end.next, 5)

    def test_reports_cross_a_narrow_path(self):
        for now in range(0, 3000, 3):
            if self.vehicle.held and len((packet := self.send(now)).datagram) <= 400:
                self.answer(packet, saved(packet.end), now)
        self.assertFalse(self.vehicle.held)
        self.assertLess(self.vehicle.ticket.packets_sent, 250)  # tests alone would take 450

    def test_overload_is_not_taken_for_a_narrow_path(self):
        self.vehicle.held[0] = b"x" * 1000
        for now in range(0, 300, 3):
            if len((packet := self.send(now)).datagram) <= 256:
                self.answer(packet, bytes([Outcome.BUSY, 0, 1, 0]), now)
            self.assertFalse(self.vehicle.oldest_is_too_long())


if __name__ == "__main__":
    unittest.main()
