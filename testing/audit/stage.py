"""A group under load on this machine, with everything that a scenario needs to hurt it."""

import json
import threading
import time

from api import Connection
from drivers import BulkSender, Hoarder
from faults import Faults
from group import wait_until
from health import Watcher
from record import Split
from watch import Watch


class Stage(Watch):
    has_other_load = False

    def __init__(self, group, record, **fleet):
        self.faults = Faults(group, record)
        super().__init__(group, record, **fleet)
        self._watcher = Watcher(self)
        self._watcher.start()

    def bound_backlogs(self, reports=200):
        """For long outages on purpose: a vehicle with one packet in flight would take minutes to catch up."""
        for bulk_sender in self.bulk_senders:
            bulk_sender.MAX_HELD = reports

    def archive_to_a_folder(self, region=None):
        lake = self.group.scratch / "lake" / (region or "")
        lake.mkdir(parents=True)
        self.operate(
            "archive",
            "set",
            lake,
            "--after",
            "5s",
            "--unprotected",
            *(["--region", region] if region else []),
        )
        return lake

    def ask_each(self, path):
        running = [server for server in self.group.servers if server.process and not server.frozen_at]
        answers = [Connection(s.host, self.reader_tls).call("GET", path) for s in running]
        return [json.loads(body) for status, body in answers if status == 200]

    def directory(self):
        """As the server has it that has heard most."""

        def newest():
            directories = self.ask_each("/v1/directory")
            return max(directories, key=lambda directory: directory["version"], default=None)

        return wait_until("a directory", newest)

    def retire(self, server):
        self.operate("remove", server.id)
        self.group.forget(server)
        server.kill()

    def take_on(self, home, bulk_senders=0, hoarders=0, suits=lambda session: True):
        """Enrols more vehicles, and gives them once each has had acks."""
        suited = (it for it in iter(lambda: self.enroll(home), None) if suits(it.session))
        new_senders = [BulkSender(next(suited), self.record, reboots=True) for _ in range(bulk_senders)]
        new_hoarders = [Hoarder(self.enroll(home), self.record) for _ in range(hoarders)]
        for sender in new_senders:
            sender.MAX_HELD = self.bulk_senders[0].MAX_HELD
        for driver in (drivers := new_senders + new_hoarders):
            self._fleet.add(driver)
        self.expect_progress("once they are enrolled", drivers)
        self.honest += new_senders
        self.bulk_senders += new_senders
        self.hoarders += new_hoarders
        return drivers

    def recover(self):
        """Ends every fault, and waits until the group may lose two more disks."""
        self.faults.mend()
        self.revive()
        self.group.wait_until_repaired()
        self.expect_progress("after a recovery")

    def revive(self):
        """Heals every cut and has every server run, and waits for nothing."""
        self.faults.heal()
        self.faults.resume(*(server for server in self.group.servers if server.frozen_at))
        self.faults.start(*(server for server in self.group.servers if not server.process))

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

    def read_everything(self):
        """Notes splits first, since the group may have made some by itself."""
        for shard in self.directory()["layout"]["shards"].values():
            prefix, depth = shard["bucket"]["prefix"], shard["bucket"]["depth"]
            if depth and not any((s.root, s.depth) == (prefix, depth) for s in self.record[Split]):
                self.record.add(Split(time.monotonic(), prefix, depth))
        super().read_everything()

    def stop(self):
        self._watcher.stopping = True
        self._watcher.join()
        super().stop()
        for server in self.group.servers:
            self.faults.note_if_exited(server)
