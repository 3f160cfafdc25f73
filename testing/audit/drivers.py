"""The audit's vehicles: those that follow the rules, and those that break them on purpose."""

import itertools
import os
import random
import time

from link import Link
from record import Made
from vehicle import Vehicle
from wire import Epoch, Kind, Outcome, Position, kind_of


class Driver:
    """Joins a vehicle to its link. `step` gives the datagrams to send now."""

    vehicle_type = Vehicle
    sprays = False

    def __init__(self, credentials, record):
        self.session = credentials.session
        self.vehicle = self.vehicle_type(credentials)
        self.link = Link(self.session, record)
        self.working = True
        self.welcomes = 0
        self.acknowledged = 0
        self._record = record

    def poll(self, now):
        datagram = self.vehicle.poll(now)
        if kind_of(datagram) == Kind.PACKET:
            self.link.note(self.vehicle.ticket.grant, self.vehicle.ticket.remembered[-1])
        return [datagram] if datagram else []

    def seal(self, grant, packet_number, epoch, first):
        """A random report. Only the link needs the session's hash, to open the ack."""
        packet = grant.seal_packet(packet_number, epoch, Position(first), [os.urandom(16)], padded=True)
        return self.link.note(grant, packet)

    def receive(self):
        for datagram, host, ack in self.link.receive():
            if reply := self.vehicle.receive(datagram, time.monotonic()):
                self.link.send(reply, [host])
            if (ticket := self.vehicle.ticket) and ticket.grant.ticket not in self.link.grants:
                self.welcomes += 1
                self.link.learn(ticket.grant, ticket.key_id.series)
            if ack:
                self.on_ack(ack)

    def on_ack(self, ack):
        if ack.outcome == Outcome.SAVED:
            self.acknowledged = max(self.acknowledged, ack.position.next)


class Honest(Driver):
    REPORTS_PER_S = 8
    MAX_HELD = float("inf")
    WEIGHTS_BY_SIZE = {1: 1, 40: 16, 300: 2, 1024: 1}

    def __init__(self, credentials, record, reboots):
        super().__init__(credentials, record)
        self._report_due = time.monotonic()
        self._reboot_due = self._report_due + random.uniform(5, 40) if reboots else float("inf")

    def step(self, now):
        if self.working and now >= self._report_due and len(self.vehicle.held) < self.MAX_HELD:
            self._report_due = now + random.expovariate(self.REPORTS_PER_S)
            report = os.urandom(random.choices(*zip(*self.WEIGHTS_BY_SIZE.items(), strict=True))[0])
            self.make(report, now)
        datagrams = self.poll(now)
        if datagrams and self.working and now >= self._reboot_due:
            # Just after sending, so that the old generation's packet races the new one's opening.
            self._reboot_due = now + random.uniform(5, 40)
            self.vehicle = Vehicle(self.vehicle.credentials, self.vehicle.held, self.vehicle.position)
        return datagrams

    def make(self, report, now):
        self._record.add(Made(now, self.session, report))
        self.vehicle.push(report)


class BulkSender(Honest):
    """Sends enough that its shard makes and compacts segments all the time."""

    REPORTS_PER_S = 14
    WEIGHTS_BY_SIZE = {1024: 1}


class FarBulkSender(BulkSender):
    """For a real network, whose round trip may not allow a fixed rate: sends as fast as its acks come."""

    REPORTS_PER_S = 30
    MAX_HELD = 8


class Surger(Honest):
    """One of a crowd that says little, until a scenario has it send full packets."""

    REPORTS_PER_S = 0.5
    BACKLOG, FRESH = [100] * 11, [1024]  # the sizes of the reports that fill a packet
    BETWEEN_PACKETS_S = 0.25

    def __init__(self, credentials, record):
        super().__init__(credentials, record, reboots=False)
        self.surge = []  # a scenario's thread sets this
        self._surge_due = 0

    def step(self, now):
        if self.working and now >= self._surge_due and not self.vehicle.held:
            self._surge_due = now + self.BETWEEN_PACKETS_S
            for size in self.surge:
                self.make(os.urandom(size), now)
        return super().step(now)


class Stubborn(Vehicle):
    """Hears nothing once the session is open, and leaves its packets to its driver."""

    def is_open(self):
        return self.ticket is not None and self.ticket.opened_at is not None

    def receive(self, datagram, now):
        return None if self.is_open() else super().receive(datagram, now)


class Straggler(Driver):
    """Goes on using a key until well after it should have died, and only then handshakes."""

    vehicle_type = Stubborn
    TIMEOUT_S = 13
    BETWEEN_PACKETS_S = 0.1

    def __init__(self, credentials, record):
        super().__init__(credentials, record)
        # A scenario's thread sets these flags, and leaves the vehicle to the fleet's.
        self.asleep = False
        self.starts_over = False
        self.clings = False  # never handshakes again
        self._packet_due = 0
        self._last_saved = time.monotonic()

    def step(self, now):
        if self.asleep or not self.working:
            self._last_saved = now
            return []
        if self.starts_over or (now - self._last_saved > self.TIMEOUT_S and not self.clings):
            self.vehicle, self._last_saved, self.starts_over = Stubborn(self.vehicle.credentials), now, False
        if not self.vehicle.is_open():
            return self.poll(now)
        if now < self._packet_due:
            return []
        self._packet_due = now + self.BETWEEN_PACKETS_S
        return self.packets(max(self.acknowledged, self.vehicle.position.next))

    def packets(self, first):
        return [self.seal_next(first)]

    def seal_next(self, first):
        ticket = self.vehicle.ticket
        ticket.packets_sent += 1
        return self.seal(ticket.grant, ticket.packets_sent - 1, ticket.clock.epoch, first)

    def on_ack(self, ack):
        super().on_ack(ack)
        if ack.outcome == Outcome.SAVED:
            self._last_saved = time.monotonic()


class Equivocator(Straggler):
    """Offers each server a different report for one sequence number, all at once."""

    TIMEOUT_S = 2
    BETWEEN_PACKETS_S = 0.15
    sprays = True

    def packets(self, first):
        return [self.seal_next(first + ahead) for ahead in (1, 0, 0, 0, 0, 0, 1)]


class Burster(Straggler):
    """Sends a window of packets to one server whenever a scenario says, whatever it has been told."""

    TIMEOUT_S = 4
    BETWEEN_PACKETS_S = 0.5
    WINDOW = 60  # within what a shard holds for their turn, and what a short ack can tell apart

    def __init__(self, credentials, record):
        super().__init__(credentials, record)
        self.bursts_at = None  # a scenario's thread sets this to a host, and it is cleared once they are sent

    def step(self, now):
        datagrams = super().step(now)
        if (host := self.bursts_at) and self.vehicle.is_open():
            first = max(self.acknowledged, self.vehicle.position.next)
            for seq in range(first, first + self.WINDOW):
                self.link.send(self.seal_next(seq), [host])
            self.bursts_at = None
        return datagrams


class Hoarder(Driver):
    """Keeps every key and packet that it ever had, and goes on trying them all.

    It uses its live key only in short spells, so that a new leader usually knows it only from a checkpoint.
    """

    vehicle_type = Stubborn
    BETWEEN_PACKETS_S = 0.2
    SPELL_S = 0.7
    NEWEST_KEYS = 10

    def __init__(self, credentials, record):
        super().__init__(credentials, record)
        # A scenario's thread sets these.
        self.between_spells_s = (1, 7)
        self.clings = False  # never handshakes again
        self._numbers = itertools.count(1 << 12)  # beyond those of any opening
        self._keys = {}  # each (ticket, epoch), oldest first
        self._packets = []
        self._packet_due = self._next = 0
        self._spell_began, self._spell_due, self._saved_in_spell = 0, 0, True

    def step(self, now):
        if not self.working:
            return []
        if not self.vehicle.is_open():
            self._spell_began, self._spell_due = now, now + random.uniform(*self.between_spells_s)
            datagrams = [] if self.clings else self.poll(now)
        elif now >= self._spell_due:
            if not self.clings and (not self._saved_in_spell or random.random() < 0.5):
                self.vehicle = Stubborn(self.vehicle.credentials)
            self._spell_began, self._spell_due = now, now + random.uniform(*self.between_spells_s)
            self._saved_in_spell, datagrams = False, []
        else:
            datagrams = []
        if now >= self._packet_due:
            self._packet_due = now + self.BETWEEN_PACKETS_S
            datagrams += self._try_keys(now)
        return datagrams

    def on_ack(self, ack):
        super().on_ack(ack)
        self._saved_in_spell |= bool(ack.saved_now)
        if ack.position:
            self._next = ack.position.next

    def _try_keys(self, now):
        grants = self.link.grants
        if not (newest := next(reversed(grants), None)):
            return []
        epoch = self.link.clocks[newest].epoch_at(now, grants[newest].period_s)
        live = newest, epoch
        self._keys |= dict.fromkeys([live, (newest, Epoch(epoch.period + 1, epoch.step))])
        keys = [live] if self.vehicle.is_open() and now < self._spell_began + self.SPELL_S else []
        others = [key for key in self._keys if key != live]
        keys += [random.choice(others[-self.NEWEST_KEYS :]), random.choice(others)]
        # Whoever has an old ticket's secret can derive its key for the present epoch, or for any step.
        if older := [ticket for ticket in grants if ticket != newest]:
            ticket = random.choice(older[-self.NEWEST_KEYS :])
            any_step = Epoch(epoch.period, grants[ticket].clock.epoch.step + random.randrange(16))
            keys.append((ticket, random.choice([epoch, any_step])))
        packets = [self.seal(grants[t], next(self._numbers), e, self._next) for t, e in keys]
        self._packets += packets[:1]
        return packets + random.sample(self._packets, 1)
