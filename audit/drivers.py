"""The audit's vehicles: one kind that follows the rules, and two that break them on purpose."""

import os
import random
import time

from link import Link
from record import Made
from vehicle import Vehicle
from wire import Kind, Outcome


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

    def receive(self):
        for datagram, host, ack in self.link.receive():
            key = self.vehicle.key
            if reply := self.vehicle.receive(datagram, time.monotonic()):
                self.link.send(reply, [host])
            if datagram[0] == Kind.WELCOME and self.vehicle.key is not key:
                self.welcomes += 1
                self.link.learn(self.vehicle.key.grant)
            if ack:
                self.on_ack(ack)

    def on_ack(self, ack):
        if ack.outcome == Outcome.SAVED:
            self.acknowledged = max(self.acknowledged, ack.position.next)


class Honest(Driver):
    REPORTS_PER_S = 8

    def __init__(self, credentials, record, reboots):
        super().__init__(credentials, record)
        self._report_due = time.monotonic()
        self._reboot_due = self._report_due + random.uniform(5, 40) if reboots else float("inf")

    def step(self, now):
        if self.working and now >= self._report_due:
            self._report_due = now + random.expovariate(self.REPORTS_PER_S)
            report = os.urandom(random.choices([1, 40, 300, 1024], weights=[1, 16, 2, 1])[0])
            self._record.add(Made(now, self.session, report))
            self.vehicle.push(report)
        datagram = self.vehicle.poll(now)
        if datagram and self.working and now >= self._reboot_due:
            # Just after sending, so that the old generation's packet races the new one's opening.
            self._reboot_due = now + random.uniform(5, 40)
            self.vehicle = Vehicle(self.vehicle.credentials, self.vehicle.held, self.vehicle.position)
        return [datagram] if datagram else []


class Stubborn(Vehicle):
    """Takes no key but a welcome's, and leaves its packets to its driver once the session is open."""

    def is_open(self):
        return self.key is not None and not self._opening

    def seal(self, first, report, wants_grant=False):
        self.key.packets_sent += 1
        return self.key.grant.seal_packet(self.key.packets_sent - 1, first, [report], wants_grant)

    def receive(self, datagram, now):
        return None if self.is_open() else super().receive(datagram, now)


class Straggler(Driver):
    """Goes on using a key until well after it should have died, and only then handshakes."""

    vehicle_type = Stubborn
    PATIENCE_S = 13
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
        if self.starts_over or (now - self._last_saved > self.PATIENCE_S and not self.clings):
            self.vehicle, self._last_saved, self.starts_over = Stubborn(self.vehicle.credentials), now, False
        if not self.vehicle.is_open():
            return list(filter(None, [self.vehicle.poll(now)]))
        if now < self._packet_due:
            return []
        self._packet_due = now + self.BETWEEN_PACKETS_S
        return self.packets(max(self.acknowledged, self.vehicle.position.next))

    def packets(self, first):
        return [self.vehicle.seal(first, os.urandom(16), wants_grant=random.random() < 0.2)]

    def on_ack(self, ack):
        super().on_ack(ack)
        if ack.outcome == Outcome.SAVED:
            self._last_saved = time.monotonic()


class Equivocator(Straggler):
    """Offers each server a different report for one sequence number, all at once."""

    PATIENCE_S = 2
    BETWEEN_PACKETS_S = 0.15
    sprays = True

    def packets(self, first):
        return [self.vehicle.seal(first + ahead, os.urandom(16)) for ahead in (1, 0, 0, 0, 0, 0, 1)]
