"""The checker and its forgeries, on a record of one session whose shard had an unsafe recovery."""

import unittest

import doctor
from checker import Checker
from record import Abandoned, Answered, Record, Sent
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


if __name__ == "__main__":
    unittest.main()
