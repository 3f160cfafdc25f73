"""A group under load on this machine, with everything that a scenario needs to hurt it."""

import threading
import time

from api import Connection
from faults import Faults
from health import Watcher
from watch import Watch


class Stage(Watch):
    def __init__(self, group, record, **fleet):
        self.faults = Faults(group, record)
        super().__init__(group, record, **fleet)
        self._watcher = Watcher(self)
        self._watcher.start()

    def bound_backlogs(self, reports=200):
        """For long outages on purpose: a vehicle with one packet in flight would take minutes to catch up."""
        for bulk_sender in self.bulk_senders:
            bulk_sender.MAX_HELD = reports

    def archive_to_a_folder(self):
        lake = self.group.scratch / "lake"
        lake.mkdir()
        self.operate("archive", "set", lake, "--after", "5s")
        return lake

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

    def stop(self):
        self._watcher.stopping = True
        self._watcher.join()
        super().stop()
        for server in self.group.servers:
            self.faults.note_if_exited(server)
