"""A group under load, with everything that a scenario needs to hurt it and watch."""

import random
import threading
import time

from api import Connection, Reader, tls_context
from drivers import Equivocator, Honest, Straggler
from faults import Faults
from feed import Feed
from fleet import Fleet
from group import wait_until
from record import Fault, Fed, History, Rekeyed, Revoked, Tried

MOST_READERS = 7


class Stage:
    def __init__(self, group, record, honest=16, stragglers=4, equivocators=2, reboots=True):
        self.group, self.record = group, record
        self.faults = Faults(group, record)
        self.reader_tls = tls_context(group.dir / "reader", group.dir / "reader")
        self._enrolled = self._series = 0
        self.honest = [Honest(self.enroll(), record, reboots) for _ in range(honest)]
        self.stragglers = [Straggler(self.enroll(), record) for _ in range(stragglers)]
        self.drivers = (
            self.honest + self.stragglers + [Equivocator(self.enroll(), record) for _ in range(equivocators)]
        )

        group.wait_until_repaired()
        self._feed = Feed(group)
        self._fleet = Fleet(group, self.drivers)
        self._readers = [
            Reader(Connection(server.host, self.reader_tls), self.drivers, record)
            for server in random.sample(group.servers, min(MOST_READERS, len(group.servers)))
        ]
        for thread in (self._fleet, *self._readers):
            thread.start()
        self.expect_progress("at the start", self.drivers)

    def enroll(self):
        self._enrolled += 1
        return self.group.enroll(f"van-{self._enrolled}", home=f"s{1 + self._enrolled % self.group.sites}")

    def tried(self, promise, held, what):
        self.record.add(Tried(time.monotonic(), promise, bool(held), what))

    def expect_progress(self, when, drivers=None):
        drivers = drivers or [driver for driver in self.honest if driver.working]
        # Two, since the ack for the first may already be on its way.
        goals = [(driver, driver.acknowledged + 2) for driver in drivers]
        wait_until(
            f"every vehicle to get acks {when}", lambda: all(d.acknowledged >= goal for d, goal in goals)
        )
        self.tried("service", True, f"every vehicle gets acks {when}")

    def recover(self):
        """Ends every fault, and waits until the group may lose two more disks."""
        self.faults.heal()
        self.faults.resume(*(server for server in self.group.servers if server.frozen_at))
        self.faults.start(*(server for server in self.group.servers if not server.process))
        self.group.wait_until_repaired()
        self.expect_progress("after a recovery")

    def rekey(self, fresh=False, through=None):
        began = time.monotonic()
        self.group.command(
            "rekey", *(["--fresh"] if fresh else []), *(["--server", through.id] if through else [])
        )
        self._series += fresh
        self.record.add(Rekeyed(began, time.monotonic(), self._series))
        self.record.add(Fault(began, "fresh rekey" if fresh else "forced rekey", []))

    def revoke(self, driver):
        self.group.command("revoke", f"{driver.session:016x}")
        self.record.add(Revoked(time.monotonic(), driver.session))
        self.record.add(Fault(time.monotonic(), "revocation", []))

    def operate(self, *arguments):
        self.record.add(Fault(time.monotonic(), arguments[0], []))
        self.group.command(*arguments)

    def renew_stragglers(self):
        for straggler in self.stragglers:
            straggler.asleep = straggler.clings = False
            straggler.starts_over = True
        self.expect_progress("under new keys", self.stragglers)

    def read_as_it_wakes(self, server, asleep_for):
        """Leaves a query for every session in a paused server's sockets, to be the first thing it sees."""
        connections = [Connection(server.host, self.reader_tls, timeout_s=5) for _ in self.honest]
        for connection in connections:
            connection.call("GET", "/v1/health")
        self.faults.pause(server)
        asleep_for()

        def query(connection, driver):
            if read := connection.read(driver.session, max(0, driver.acknowledged - 50)):
                self.record.add(read)

        threads = [
            threading.Thread(target=query, args=pair) for pair in zip(connections, self.honest, strict=True)
        ]
        for thread in threads:
            thread.start()
        time.sleep(0.3)
        self.faults.resume(server)
        for thread in threads:
            thread.join()

    def drain(self):
        self.recover()
        for driver in self.drivers:
            driver.working = False
        wait_until("every report to be acknowledged", lambda: all(map(is_done, self.honest)))

    def stop(self):
        for thread in (self._fleet, *self._readers):
            thread.stopping = True
        for thread in (self._fleet, *self._readers):
            thread.join()
        for server in self.group.servers:
            self.faults.note_if_exited(server)

    def read_everything(self):
        self.stop()
        for driver in self.drivers:
            wait_until(f"session {driver.session:016x} to be read", lambda d=driver: self._read_all(d))
        for session, reports in wait_until("the feed to catch up", self._feed_if_caught_up).items():
            self.record.add(Fed(time.monotonic(), session, reports))

    def _feed_if_caught_up(self):
        fed = self._feed.so_far()
        return all(set(h.reports[-1:]) <= set(fed[h.session]) for h in self.record[History]) and fed

    def _read_all(self, driver):
        read = Connection(random.choice(self.group.servers).host, self.reader_tls, 20).read(driver.session)
        if read:
            drained = driver in self.honest and not driver.vehicle.held
            self.record.add(read)
            self.record.add(History(read.at, driver.session, read.reports, drained))
        return read


def is_done(driver):
    return driver.vehicle.revoked or not driver.vehicle.held
