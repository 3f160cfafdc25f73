"""The rules that a healthy group never tries, with acks sealed under the test vectors' ticket."""

import unittest
from collections import deque
from dataclasses import replace
from functools import partial
from random import Random
from unittest.mock import patch

from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

from handshake import Handshake
from inbox import FETCH, Inbox
from steering import Way
from test_vectors import credentials_in, read_vectors
from vehicle import Vehicle
from wire import AGES, Epoch, Kind, Outcome, Position, kind_of

START = Position()
BUSY_FOR_A_MINUTE = bytes([Outcome.BUSY]) + (60_000).to_bytes(2, "big") + bytes(1)


def stale(period, step, ends_in_ms=1_000_000):
    clock = step.to_bytes(2, "big") + period.to_bytes(4, "big") + ends_in_ms.to_bytes(4, "big")
    return bytes([Outcome.STALE]) + clock


def saved(position):
    return bytes([Outcome.SAVED]) + bytes(position) + bytes(1)


class Rules(unittest.TestCase):
    def setUp(self, position=START, reports=300, addresses=None):
        vectors = read_vectors()
        self.vehicle = Vehicle(credentials_in(vectors), [b"x" * 100] * reports, position, addresses=addresses)
        with patch("vehicle.Handshake", partial(Handshake, ephemeral_key=b"\x06" * 32)):
            self.vehicle.poll(0)
        self.vehicle.receive(vectors["welcome"], 0)
        self.grant = self.vehicle.ticket.grant

    def send(self, now):
        self.assertEqual(kind_of(self.vehicle.poll(now)), Kind.PACKET)
        return self.vehicle.ticket.remembered[-1]

    def answer(self, packet, body, now, way=None):
        header = bytes([Kind.LONG_ACK]) + packet.number.to_bytes(2, "big") + bytes(12)
        sealed = AESGCMSIV(self.grant.ack_key(packet.epoch, packet.number)).encrypt(bytes(12), body, header)
        self.vehicle.receive(header + sealed, now, way)

    def test_a_late_busy_is_obeyed_once_and_no_other_ack_cuts_it_short(self):
        first, second = self.send(0), self.send(1)
        self.answer(first, BUSY_FOR_A_MINUTE, 1)
        self.answer(second, saved(second.end), 1)
        self.assertIsNone(self.vehicle.poll(60))
        self.answer(first, BUSY_FOR_A_MINUTE, 90)
        self.send(91)

    def test_a_late_opening_ack_renumbers_it_only_if_a_later_welcome_has_its_epoch_and_position(self):
        theirs = Position().after(b"another's")
        for steps_later, welcomed, is_believed in (0, theirs, True), (1, theirs, False), (0, START, False):
            self.setUp(Position().after(b"ours"))
            packet = self.send(0)
            self.answer(packet, saved(theirs), 11)
            with patch("vehicle.Handshake", partial(Handshake, ephemeral_key=b"\x06" * 32)):
                self.assertEqual(kind_of(self.vehicle.poll(13)), Kind.HELLO)
            epoch = self.grant.clock.epoch._replace(step=packet.epoch.step + steps_later)
            later = replace(self.grant, clock=self.grant.clock._replace(epoch=epoch), position=welcomed)
            with patch("vehicle.Grant.parse", return_value=later):
                self.vehicle.receive(read_vectors()["welcome"], 24)
            self.assertEqual(self.vehicle.position == theirs, is_believed)

    def settle(self, addresses):
        """It has learnt that a round trip takes 0.1 s."""
        self.setUp(reports=0, addresses=addresses)
        for now in range(10, 20):
            self.report(now, 0.1)

    def report(self, now, took):
        self.vehicle.push(b"x")
        packet = self.send(now)
        self.answer(packet, saved(packet.end), now + took)

    def test_a_late_packet_is_copied_to_each_further_address_and_the_one_that_works_is_kept_for_4_s(self):
        self.settle(addresses=4)
        self.vehicle.push(b"x")
        tried = [(self.send(20 + 0.13 * nth), self.vehicle.way) for nth in range(4)]
        self.assertEqual(sorted(way.address for _, way in tried), [0, 1, 2, 3])
        self.assertIsNone(self.vehicle.poll(20.6))
        packet, way = tried[2]
        self.answer(packet, saved(packet.end), 20.6)
        for now, address in (24, way.address), (25, 0):
            self.report(now, 0.1)
            self.assertEqual(self.vehicle.way.address, address)

    def test_an_ack_calls_off_a_hints_handshake_only_if_there_is_one_address(self):
        for addresses in 1, 4:
            self.settle(addresses)
            self.vehicle.push(b"x")
            packet, key_id = self.send(20), read_vectors()["handshake key"][:6]
            self.vehicle.receive(bytes([Kind.EXPIRED]) + packet.datagram[-8:] + key_id, 20.1)
            self.answer(packet, saved(packet.end), 20.1)
            self.assertEqual(self.vehicle.poll(30) is None, addresses == 1)

    def test_needless_copies_stop_and_none_follows_a_refusal(self):
        self.settle(addresses=4)
        copies = 0
        for now in range(20, 40):
            self.vehicle.push(b"x")
            packet = self.send(now)
            copies += bool(self.vehicle.poll(now + 0.13))
            self.answer(packet, saved(packet.end), now + 0.1)
        self.assertEqual(copies, 8)

        self.settle(addresses=4)
        self.vehicle.push(b"x")
        self.answer(self.send(20), BUSY_FOR_A_MINUTE, 20.1)
        self.assertIsNone(self.vehicle.poll(79))

    def test_an_address_that_only_refuses_is_left(self):
        self.settle(addresses=2)
        self.vehicle.push(b"x")
        tried = []
        for now in range(20, 32, 3):
            self.answer(self.send(now), bytes([Outcome.BUSY, 0, 150, 0]), now + 0.1)
            tried.append(self.vehicle.way.address)
        self.assertEqual(tried, [0, 0, 0, 1])

    def test_a_further_address_erases_nothing_once_home_has_named_a_later_key(self):
        self.settle(addresses=2)
        self.vehicle.push(b"x")
        first, copy = self.send(20), self.send(20.2)
        self.vehicle.receive(bytes([Kind.EXPIRED]) + first.datagram[-8:] + b"\xff" * 6, 20.21)
        self.answer(copy, saved(copy.end), 20.22, Way(1))
        with patch("vehicle.Handshake", partial(Handshake, ephemeral_key=b"\x06" * 32)):
            self.assertEqual(kind_of(self.vehicle.poll(22)), Kind.HELLO)
        self.vehicle.receive(read_vectors()["welcome"], 22.1, Way(1))
        self.assertEqual((self.vehicle.due(), self.vehicle.ticket), (1, None))

    def test_a_further_address_is_believed_only_once_home_has_had_two_chances_to_object(self):
        for outage_s in 0, 20, 23:
            self.settle(addresses=2)
            self.vehicle.push(b"x")
            asked = 0
            for now in (40 + tick / 100 for tick in range(4000)):
                if self.vehicle.due() and self.vehicle.poll(now) and now >= 40 + outage_s:
                    packet, way = self.vehicle.ticket.remembered[-1], self.vehicle.way
                    asked += not way.address
                    if way.address:
                        self.answer(packet, saved(packet.end or self.vehicle.position), now, way)
            self.assertEqual(self.vehicle.due(), 0)
            self.assertGreaterEqual(asked, 2)

    def longest_wait_with_home_dark(self, addresses, every_s, reports=1, mtu=1200):
        self.settle(addresses)
        vehicle, random, due_since, longest = self.vehicle, Random(1), 0, 0
        for tick in range(1000, 8000):
            now = tick / 50
            if tick % (50 * every_s) == 0 and not vehicle.due():
                due_since = now
                for _ in range(reports):
                    vehicle.push(random.randbytes(150))
            if (datagram := vehicle.poll(now)) and vehicle.way.address and len(datagram) <= mtu:
                packet = vehicle.ticket.remembered[-1]
                self.answer(packet, saved(packet.end or vehicle.position), now + 0.01, vehicle.way)
            longest = max(longest, (now - due_since) * bool(vehicle.due()))
        return longest

    def test_a_dark_home_is_not_taken_for_a_crowd(self):
        self.assertLess(self.longest_wait_with_home_dark(4, every_s=15), 3)

    def test_a_narrow_path_is_found_while_home_is_dark(self):
        for addresses in 2, 3, 4:
            self.assertLess(self.longest_wait_with_home_dark(addresses, 20, reports=12, mtu=508), 100)

    def test_vehicles_that_share_a_link_let_its_queue_drain(self):
        """It is twice as wide as they need, its queue holds 5 s, and it is out for 20."""
        for addresses in None, 4:
            rigs, random = [Rules() for _ in range(20)], Random(1)
            for rig in rigs:
                rig.settle(addresses)
            rate, free_at, queue = 2 * 20 * 166 / 5, 0, deque()
            for tick in range(400, 4000):
                now = tick / 20
                if tick % 5 == 0:
                    rigs[tick // 5 % 20].vehicle.push(random.randbytes(100))
                for rig in rigs:
                    if (datagram := rig.vehicle.poll(now)) and not 30 <= now < 50 and free_at < now + 5:
                        free_at = max(free_at, now) + (len(datagram) + 28) / rate
                        queue.append(
                            (free_at + 0.05, rig, rig.vehicle.ticket.remembered[-1], rig.vehicle.way)
                        )
                while queue and queue[0][0] <= now:
                    _, rig, packet, way = queue.popleft()
                    rig.answer(packet, saved(packet.end or rig.vehicle.position), now, way)
            self.assertLessEqual(sum(rig.vehicle.due() for rig in rigs), 2)

    def test_a_command_is_asked_for_though_a_report_is_always_due(self):
        self.vehicle.inbox = Inbox(is_waiting=True)
        self.answer(packet := self.send(0), saved(packet.end), 1)
        self.assertEqual(self.body_of(self.send(1))[2], 0x80 + FETCH)
        self.assertIsNotNone(self.send(4).end)

    def test_a_long_silence_brings_a_port_that_it_has_never_used(self):
        self.settle(addresses=1)
        self.vehicle.push(b"x")
        ports = [(self.send(20 + 3 * nth), self.vehicle.way.port)[1] for nth in range(9)]
        self.assertEqual(ports, [0, 1, 2, 3, 0, 1, 2, 3, 5])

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

    def emptied(self):
        self.vehicle.held.clear()
        self.vehicle._held_and_sent = 0
        self.grant = self.vehicle.ticket.grant = replace(self.grant, features=AGES)
        return self.vehicle

    def drain(self, start, mtu=1200):
        for now in range(start, start + 600, 3):
            if self.vehicle.due() and len((packet := self.send(now)).datagram) <= mtu:
                self.answer(packet, saved(packet.end or self.vehicle.position), now)
        self.assertEqual(self.vehicle.due(), 0)

    def test_the_ack_of_an_ordinary_report_does_not_erase_an_urgent_one_with_the_same_bytes(self):
        vehicle = self.emptied()
        vehicle.push(b"door open")
        first = self.send(0)
        vehicle.push(b"at the depot")
        second = self.send(1)
        vehicle.push(b"door open", urgent=True)
        self.send(3)
        for packet in (first, second):
            self.answer(packet, saved(packet.end), 3)
        self.assertEqual((list(vehicle.held), list(vehicle.urgent)), ([], [b"door open"]))

    def test_reports_from_a_small_alphabet_are_saved_once_through_losses_and_delays(self):
        for seed in range(100):
            self.setUp()
            vehicle, random = self.emptied(), Random(seed)
            pushed, session, packets, acks = {False: [], True: []}, [START], [], []
            erased = {False: [], True: []}
            for turn in range(300):
                now, action = turn / 100, random.randrange(5)
                if action == 0 and turn < 100:
                    report, is_urgent = random.choice([b"a", b"b"]), random.random() < 0.3
                    vehicle.push(report, is_urgent, now)
                    pushed[is_urgent].append(report)
                elif action == 1 and vehicle.due():
                    vehicle._packets.due = vehicle._crowded_until = now
                    packets.append(self.send(now))
                elif action == 2 and packets:
                    packet = packets.pop(random.randrange(len(packets)))
                    if packet.end and packet.end.next > session[-1].next:
                        session.append(packet.end)
                    acks.append((packet, saved(session[-1])))
                elif action == 3 and acks:
                    held, urgent, before = list(vehicle.held), list(vehicle.urgent), vehicle.position
                    self.answer(*acks.pop(random.randrange(len(acks))), now)
                    del held[len(held) - len(vehicle.held) :], urgent[len(urgent) - len(vehicle.urgent) :]
                    self.assertEqual(before.after(*held, *urgent), vehicle.position, seed)
                    self.assertIsNotNone(vehicle.ticket, seed)
                    erased[False] += held
                    erased[True] += urgent
            self.assertEqual(erased[False] + list(vehicle.held), pushed[False], seed)
            self.assertEqual(erased[True] + list(vehicle.urgent), pushed[True], seed)

    def test_a_report_that_is_held_after_an_urgent_one_stays_held(self):
        vehicle = self.emptied()
        vehicle._hold_s = 30
        vehicle.push(b"SOS", urgent=True)
        vehicle.push(b"moving")
        self.drain(0)
        self.assertEqual(list(vehicle.held), [b"moving"])

    def test_no_later_report_goes_ahead_of_an_urgent_one(self):
        vehicle, reports = self.emptied(), [b"moving", b"!crash", b"!SOS", b"parked"]
        for now, report in enumerate(reports):
            vehicle.push(report, report.startswith(b"!"), now)
        self.drain(10)
        self.assertEqual(vehicle.position, START.after(*reports))

    def test_a_report_that_only_just_fits_a_narrow_path_goes_without_its_time(self):
        self.emptied().push(Random(1).randbytes(218), now=0)
        self.drain(10, mtu=256)

    def body_of(self, packet):
        header, sealed = packet.datagram[:20], packet.datagram[20:]
        return AESGCMSIV(self.grant.packet_key(packet.epoch)).decrypt(bytes(10) + header[-2:], sealed, header)

    def test_its_time_and_the_way_to_the_newest_go_ahead_of_it(self):
        vehicle = self.emptied()
        vehicle.push(Random(1).randbytes(218), now=0)
        vehicle.position = Position().after(b"SOS")
        vehicle.newest = (0, 5)
        self.drain(1000, mtu=256)
        preface, report = list(vehicle.ticket.remembered)[-2:]
        age = int(preface.ack_key_ends - 10).to_bytes(4, "big")
        self.assertEqual(self.body_of(preface)[:12], b"\0\1\x86\x08" + age + b"\0\0\0\1")
        self.assertEqual(len(report.datagram), 256)

    def test_a_report_goes_bare_only_by_the_way_that_its_preface_took(self):
        self.setUp(addresses=3)
        vehicle = self.emptied()
        vehicle.push(Random(1).randbytes(700), now=0)
        prefaced, bare = None, 0
        for now in range(1000, 1100):
            if not vehicle.poll(now):
                continue
            packet = vehicle.ticket.remembered[-1]
            if len(packet.datagram) == 738:
                self.assertEqual(vehicle.way, prefaced)
                bare += 1
            elif len(packet.datagram) <= 256:
                prefaced = vehicle.way if packet in vehicle.ticket.prefaces else prefaced
                self.answer(packet, saved(START), now + 0.1, vehicle.way)
        self.assertGreater(bare, 1)

    def test_after_a_reboot_a_backlog_still_leads_to_the_newest(self):
        old = self.emptied()
        old.push(Random(1).randbytes(1024), now=0)
        old.push(Random(2).randbytes(1024), urgent=True, now=5)
        self.answer(packet := self.send(5), saved(packet.end), 5)
        self.vehicle = Vehicle(old.credentials, old.held, old.position, newest=old.newest)
        self.vehicle.ticket = old.ticket
        self.vehicle._end_handshake(5)
        self.assertEqual(self.body_of(self.send(9))[2:8], b"\x85\4\0\0\0\1")

    def test_a_report_that_is_pushed_at_the_same_time_as_an_urgent_one_is_the_newer(self):
        vehicle = self.emptied()
        vehicle.push(b"SOS", urgent=True, now=0)
        vehicle.push(b"parked", now=0)
        self.drain(10)
        self.assertEqual(vehicle.position, START.after(b"SOS", b"parked"))

    def test_so_it_is_after_a_restart(self):
        old = self.emptied()
        old.push(b"SOS", urgent=True, now=0)
        self.drain(10)
        vehicle = Vehicle(old.credentials, position=old.position, newest=old.newest)
        vehicle.push(b"parked", now=0)
        self.assertGreater(vehicle.held[0].made, vehicle.newest[1])

    def test_a_late_ack_erases_nothing_but_the_welcome_that_it_draws_does(self):
        packet, ticket = self.send(0), self.vehicle.ticket
        self.answer(packet, saved(packet.end), 12)
        self.assertEqual(len(self.vehicle.held), 300)
        self.assertEqual(kind_of(self.vehicle.poll(15)), Kind.HELLO)
        with patch("vehicle.Grant.parse", return_value=replace(self.grant, position=packet.end)):
            self.vehicle._on_welcome(bytes([Outcome.GRANT]), 27)
        self.assertEqual(self.vehicle.position, packet.end)
        self.assertIs(self.vehicle.ticket, ticket)

    def test_a_hint_is_heeded_though_its_packet_has_been_sent_again(self):
        first, _ = self.send(0), self.send(1)
        self.vehicle.receive(bytes([Kind.EXPIRED]) + first.datagram[-8:] + b"\xff" * 6, 1)
        self.assertEqual(kind_of(self.vehicle.poll(5)), Kind.HELLO)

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
