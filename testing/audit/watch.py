"""A group under load: its vehicles, its readers and its operator, and the record of what they see."""

import random
import time

from api import Connection, Reader, tls_context
from drivers import BulkSender, Burster, Equivocator, Hoarder, Honest, Straggler, Surger
from feed import Cursors, Feed
from fleet import Fleet
from group import asking, shard_of, wait_until
from record import Abandoned, Fault, Fed, History, Rekeyed, Retained, Revoked, Tried

MAX_READERS = 7


class Watch:
    bulk_sender_type = BulkSender
    has_other_load = True

    def __init__(
        self,
        group,
        record,
        honest=16,
        stragglers=4,
        equivocators=2,
        bulk_senders=0,
        hoarders=0,
        surgers=0,
        bursters=0,
        reboots=True,
    ):
        self.group, self.record = group, record
        self.reader_tls = tls_context(group.dir / "reader", group.dir / "reader")
        self._enrolled = self._series = 0
        self.homes = {}  # the site of each session
        # By session: reports that were read before they expired, or an unsafe recovery named them as lost.
        self.lost_beginnings = {}
        self.honest = [Honest(self.enroll(), record, reboots) for _ in range(honest)]
        self.stragglers = [Straggler(self.enroll(), record) for _ in range(stragglers)]
        equivocators = [Equivocator(self.enroll(), record) for _ in range(equivocators)]
        # These share a home, so that the shards that flush most often hold the sessions that try dead keys.
        self.bulk_senders = [
            self.bulk_sender_type(self.enroll(group.sites[0]), record, reboots) for _ in range(bulk_senders)
        ]
        self.hoarders = [Hoarder(self.enroll(group.sites[0]), record) for _ in range(hoarders)]
        self.surgers = [Surger(self.enroll(group.sites[0]), record) for _ in range(surgers)]
        self.bursters = [Burster(self.enroll(), record) for _ in range(bursters)]
        self.honest += self.bulk_senders + self.surgers
        self.drivers = self.honest + self.stragglers + equivocators + self.hoarders + self.bursters

        group.wait_until_repaired()
        self._feed = Feed(group, [driver.session for driver in self.drivers if self.has_other_load])
        self._cursors = []
        self._fleet = Fleet(group, self.drivers)
        self._readers = [
            Reader(Connection(server.host, self.reader_tls), self.drivers, record)
            for server in random.sample(group.servers, min(MAX_READERS, len(group.servers)))
        ]
        for thread in (self._fleet, *self._readers):
            thread.start()
        self.expect_progress("at the start", self.drivers)

    def enroll(self, home=None):
        self._enrolled += 1
        sites = self.group.sites
        home = home or sites[self._enrolled % len(sites)]
        credentials = self.group.enroll(self.last_name(), "--home", home)
        self.homes[credentials.session] = home
        return credentials

    def reload_credentials(self):
        self.reader_tls = tls_context(self.group.dir / "reader", self.group.dir / "reader")
        for reader in self._readers:
            reader.connection = Connection(reader.connection.host, self.reader_tls)
        self._feed.start_over()

    def ordinary(self):
        """The vehicles that follow the rules, and are no part of a surge."""
        return [driver for driver in self.honest if driver.working and driver not in self.surgers]

    def leave_cursors(self, pages):
        """Reads that many pages of each shard's feed now, and the rest at the end."""
        self._cursors.append(cursors := Cursors(self.group, self.reader_tls))
        wait_until("cursors", cursors.find_roots)
        for _ in range(pages):
            cursors.advance(page_bytes=20_000)  # so that some cursors lie within a flush

    def last_name(self):
        return f"van-{self._enrolled}"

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

    def rekey(self, fresh=False, through=None):
        began = time.monotonic()
        self.group.command("rekey", *(["--fresh"] if fresh else []), *asking(through))
        self._series += fresh
        self.record.add(Rekeyed(began, time.monotonic(), self._series))
        self.record.add(Fault(began, "fresh rekey" if fresh else "forced rekey", []))

    def revoke(self, driver, through=None):
        self.group.command("revoke", f"{driver.session:016x}", *asking(through))
        self.record.add(Revoked(time.monotonic(), driver.session))
        self.record.add(Fault(time.monotonic(), "revocation", []))

    def flush(self, through):
        """Asks once, and does not wait for every shard."""
        admin = tls_context(self.group.dir / "reader", self.group.dir / "admin")
        self.record.add(Fault(time.monotonic(), "call to cut", []))
        Connection(through.host, admin).call("POST", "/v1/flush")

    def unsafe_recovery(self, lost, shards, safe_until):
        """The lost must have been dead until their last acks have arrived."""
        self.record.add(Abandoned(safe_until, time.monotonic(), shards))
        for server in lost:
            self.group.forget(server)
        for driver in self.drivers:
            if shard_of(driver.session) in shards:
                driver.acknowledged = 0
        self.record.add(Fault(time.monotonic(), "unsafe-recover", []))
        ids, command = [server.id for server in lost], None

        def has_taken_effect():
            nonlocal command
            if command is None or command.poll():  # it refuses until every survivor answers
                command = self.group.spawn("unsafe-recover", "unsafe-recover", *ids, "--yes")
            status = self.group.status()
            return status and not any(server["id"] in ids for server in status["servers"])

        wait_until("the unsafe recovery to take effect", has_taken_effect)
        self._feed.start_over()  # as the operating guide tells readers to

    def finish_unsafe_recovery(self):
        """Once there are servers enough. It is also a fresh rekey, of every shard."""
        wait_until("`unsafe-recover` to return", lambda: not self.group.is_running("unsafe-recover"))
        self._series += 1
        self.record.add(Rekeyed(self.record[Abandoned][-1].at, time.monotonic(), self._series))

    def retain(self, age_s):
        self.record.add(Retained(time.monotonic(), age_s))
        self.operate("retain", f"{age_s}s", "--yes")

    def end_retention(self):
        """The feed has read all along, so it has the beginnings that queries no longer give."""
        self.operate("retain", "forever")
        time.sleep(5)  # for an expiry that was on its way
        self.lost_beginnings = dict(self._feed.so_far())

    def skip_lost_history(self):
        self._feed.options = ["--skip-lost"]
        self._feed.start_over()

    def operate(self, *arguments):
        self.record.add(Fault(time.monotonic(), arguments[0], []))
        self.group.command(*arguments)

    def renew_stragglers(self):
        for straggler in self.stragglers:
            straggler.asleep = straggler.clings = False
            straggler.starts_over = True
        self.expect_progress("under new keys", self.stragglers)

    def drain(self):
        for driver in self.drivers:
            driver.working = False
        wait_until("every report to be acknowledged", lambda: all(map(is_done, self.honest)))

    def stop(self):
        for thread in (self._fleet, *self._readers):
            thread.stopping = True
        for thread in (self._fleet, *self._readers):
            thread.join()

    def read_everything(self):
        self.stop()
        for driver in self.drivers:
            wait_until(f"session {driver.session:016x} to be read", lambda d=driver: self._read_all(d))
        self._record_feed()
        self._feed.start_over()  # the first read most reports from memory; this one reads them where they lie
        self._record_feed()
        for cursors in self._cursors:
            wait_until("cursors", cursors.find_roots)
            wait_until("old cursors to catch up", cursors.advance, every_s=0)
            for driver in self.drivers:
                self.record.add(Fed(time.monotonic(), driver.session, cursors.sessions[driver.session]))

    def read_whole_sessions(self, when):
        """Each from its first report, through a server that is running."""
        for driver in self.honest:
            wait_until(f"session {driver.session:016x} to be read {when}", lambda d=driver: self.try_read(d))

    def try_read(self, driver):
        server = random.choice(
            [server for server in self.group.servers if server.process and not server.frozen_at]
        )
        if read := Connection(server.host, self.reader_tls, 20).read(driver.session):
            self.record.add(read)
        return read

    def _record_feed(self):
        fed = wait_until("the feed to catch up", self._feed_if_caught_up)
        for session, reports in ((driver.session, fed[driver.session]) for driver in self.drivers):
            if beginning := self.lost_beginnings.get(session):
                left = [(seq, report) for seq, report in reports if seq < len(beginning)]
                in_order = left == sorted(set(left) & set(beginning))
                self.tried(
                    "unsafe recovery", in_order, "the feed gives what is left of lost history in order"
                )
                reports = beginning + reports[len(left) :]
            self.record.add(Fed(time.monotonic(), session, reports))

    def _feed_if_caught_up(self):
        fed = self._feed.so_far()
        return all(set(h.reports[-1:]) <= set(fed[h.session]) for h in self.record[History]) and fed

    def _read_all(self, driver):
        beginning = self.lost_beginnings.get(driver.session, [])
        connection = Connection(random.choice(self.group.servers).host, self.reader_tls, 20)
        read = connection.read(driver.session, len(beginning))
        if read:
            drained = driver in self.honest and not driver.vehicle.held
            self.record.add(read)
            driver.link.settle([report for _, report in beginning + read.reports])
            self.record.add(
                History(read.at, driver.session, beginning + read.reports, drained, bool(beginning))
            )
        return read


def is_done(driver):
    return driver.vehicle.revoked or not driver.vehicle.held
