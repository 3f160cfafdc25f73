"""The checker and its forgeries, on a record of one session whose shard had an unsafe recovery."""

import unittest

import doctor
from checker import Checker
from record import Abandoned, Answered, Disks, Fault, Held, Record, Sent
from wire import Ack, Epoch, Outcome, Packet, Position

SESSION, TICKET, EPOCH = 7, b"ticket", Epoch(0, 0)
LOSS = Abandoned(began=10, at=20, shards={0})


def record_of(*saves):
    """Each save is a time and a sequence number. Acks are recorded as they are opened, not as they came."""
    record = Record([LOSS])
    for number, (at, seq) in enumerate(saves):
        packet, end = Packet(number, EPOCH, seq, None, b""), Position(seq + 1)
        ack = Ack(bytes([number]), packet, Outcome.SAVED, end, range(seq, seq + 1))
        record.add(Sent(at, SESSION, TICKET, number, EPOCH, seq, [b"report"], 50, ["host"]))
        record.add(Answered(at, SESSION, TICKET, ack, 29, "host"))
    return record


def is_at_most_once(record):
    return all(held for held, _ in Checker(record).at_most_once())


class Nonces(unittest.TestCase):
    def test_two_servers_may_not_share_a_range_however_close_their_counts(self):
        for second, holds in ("a", True), ("router", True), ("b", False):
            record = Record([Fault(0, "kill", ["a", "b"])])
            for count, host in enumerate(["a", second]):
                ack = Ack(bytes(8) + bytes([count]) * 4, None, Outcome.SAVED, None, range(0))
                record.add(Answered(count, SESSION, TICKET, ack, 29, host))
            self.assertEqual(all(held for held, _ in Checker(record).nonces()), holds)


class AroundAnUnsafeRecovery(unittest.TestCase):
    def test_a_forgery_is_not_made_of_an_ack_that_may_be_forfeit(self):
        record = record_of((5, 0), (25, 1), (15, 1))
        self.assertEqual(doctor.a_saving_ack(record).at, 25)
        self.assertFalse(is_at_most_once(doctor.a_replay_is_accepted(record)))

    def test_a_number_that_may_have_been_lost_may_be_given_out_again(self):
        self.assertTrue(is_at_most_once(record_of((5, 0), (15, 1), (25, 1))))

    def test_the_servers_that_were_lost_could_not_accept_a_number_twice(self):
        self.assertFalse(is_at_most_once(record_of((12, 0), (15, 0))))
        self.assertFalse(is_at_most_once(record_of((5, 0), (15, 0))))
        self.assertFalse(is_at_most_once(doctor.the_lost_accept_a_replay(record_of((15, 0)))))


class DisksThatLackAFlush(unittest.TestCase):
    """Bug 285. Report 4 was the last acknowledged. Three disks of five lack one flush of three."""

    def are_enough(self, lacks, *runs):
        """`runs` are the session's reports in each flush, which only the first disk can read."""

        def held(disk):
            parts = [{"flushes": [n, n + 1], "reports": run} for n, run in enumerate(runs) if run != "unread"]
            shard = {"shard": 0, "reports": [0, 6], "flushes": 3, "lacks": [], "parts": [] if disk else parts}
            if disk < 2:
                return Held(Position(6), 0, (shard,))
            return Held(Position(6), 6, (shard | {"lacks": [[lacks, lacks + 1]]},))

        record = record_of((1, 4))
        record.add(Disks(2, {n: n for n in range(5)}, {n: {SESSION: held(n)} for n in range(5)}))
        [(enough, _)] = Checker(record).three_disks()
        return enough

    def test_they_count_unless_the_report_is_in_that_flush(self):
        counted = [self.are_enough(lacks, [0, 2], [2, 5], [5, 6]) for lacks in range(3)]
        self.assertEqual(counted, [True, False, True])

    def test_they_count_if_the_report_is_archived(self):
        self.assertTrue(self.are_enough(1, "unread", None, [5, 6]))

    def test_they_do_not_count_if_it_may_be_in_that_flush(self):
        self.assertFalse(self.are_enough(1, "unread", "unread", [5, 6]))

    def test_they_do_not_count_if_it_is_in_no_flush(self):
        self.assertFalse(self.are_enough(0, [0, 2], [2, 4], [5, 6]))


if __name__ == "__main__":
    unittest.main()
