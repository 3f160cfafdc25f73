"""A group whose disks and store are copied at several moments of a random history. Nothing here asks the restore what a
copy has. Parts are read as plain Parquet, and a log has whatever was acknowledged and is in no part yet."""

import contextlib
import glob
import os
import shutil
import time
from collections import namedtuple

import pyarrow.parquet

from group import need, noise, pieces_in
from history_rig import one_van_a_part
from readers_rig import get
from restore_rig import wait_for
from sources_rig import Group, begin_unsafe_recovery, destroy

Report = namedtuple("Report", "van payload since_ms until_ms")


def reports_in(paths):
    return set(rows_in(paths))


def rows_in(paths):
    tables = (pyarrow.parquet.read_table(it) for it in paths if it.endswith(".parquet"))
    return [row["payload"].decode() for table in tables for row in table.to_pylist()]


def objects_in(lake):
    return sorted(glob.glob(f"{lake}/group-*/shard-*/*.parquet"))


class Moment:
    def __init__(self, folder, servers):
        self.folder, self.servers = folder, servers
        # What each of its logs has, and what any three of its disks have in pieces.
        self.logged, self.in_pieces = set(), set()


class History(Group):
    # A blackout is a lost span, which begins at the last entry before it.
    doubted_from_ms = float("inf")

    def begin(self, rng):
        self.found().with_archive("1day")
        self.rng, self.vans, self.sent, self.moments = rng, one_van_a_part(self), [], []
        return self

    def report_all(self, most=12, size=1000):
        for van in self.vans:
            since, lines = int(time.time() * 1000), noise(self.rng.randint(2, most), size)
            need(self.report(van, lines, patience=120), "no ack")
            self.sent += [Report(van, it, since, int(time.time() * 1000) + 1) for it in lines]

    def compact(self):
        self.must("compact")

    def archive(self):
        self.with_archive("1s").await_archived()
        self.with_archive("1day")

    def await_backups(self):
        """A closed shard makes no more than it needs, so this waits only for those that have had an upload since."""

        def is_backed_up(folder):
            backups = glob.glob(folder.replace("/shard-", "/backups/") + "/*")
            dates = lambda paths: [os.path.getmtime(it) for it in paths if "#" not in it]
            with contextlib.suppress(FileNotFoundError):
                return max(dates(backups), default=0) >= max(dates(glob.glob(f"{folder}/*")), default=0)

        wait_for("backups", lambda: all(map(is_backed_up, glob.glob(f"{self.lake}/group-*/shard-*"))))

    def split(self):
        """Splits the vans' root, and after that its latest child."""
        shards = [it["id"]["shard"] for it in self.status()["shards"]]
        self.must("split", max(shards) if len(shards) > 5 else 0)
        self.await_health()

    def idle(self):
        pass

    @contextlib.contextmanager
    def frozen(self):
        """Once every running server has every entry."""

        def has_caught_up(log):
            followers = log["replica"]["followers"] if log else []
            return sum(it["acked"] >= log["replica"]["commit"] for it in followers) >= len(self.servers) - 1

        logs = lambda: get(self, "status", min(self.servers))[1]["logs"]
        wait_for("followers", lambda: all(has_caught_up(log) for name, log in logs() if name != "control"))
        with self.paused():
            yield

    def new_moment(self):
        self.moments.append(Moment(f"{self.root}/moment{len(self.moments)}", sorted(self.servers)))
        return self.moments[-1]

    def copy_logs(self, moment):
        for server in moment.servers:
            shutil.copytree(f"{self.data(server)}/log", f"{moment.folder}/disk{server}/log")
        flushed = reports_in(objects_in(self.lake) + pieces_in(f"{self.root}/data*/shards/*"))
        moment.logged = {it.payload for it in self.sent} - flushed

    def copy_the_rest(self, moment):
        for server in moment.servers:
            to, ignore = f"{moment.folder}/disk{server}", shutil.ignore_patterns("log")
            shutil.copytree(self.data(server), to, ignore=ignore, dirs_exist_ok=True)
        shutil.copytree(self.lake, f"{moment.folder}/lake")
        if len(moment.servers) == 5:
            on_disks = reports_in(pieces_in(f"{moment.folder}/disk*/shards/*"))
            moment.in_pieces = on_disks - reports_in(objects_in(self.lake))

    def snapshot(self, is_cold=False):
        with self.frozen():
            moment = self.new_moment()
            self.copy_logs(moment)
            self.copy_the_rest(moment)
            is_cold and self.power_off(*moment.servers)
        if is_cold:
            self.doubt_the_last_reports()
            self.start(*moment.servers)
            self.await_health()

    def doubt_the_last_reports(self):
        last = {it.van: it.since_ms for it in self.sent}
        self.doubted_from_ms = min(self.doubted_from_ms, *last.values())

    def copy_cold(self):
        self.snapshot(is_cold=True)

    def copy_slowly(self, first, second):
        """The group goes on between the two halves of a copy."""
        moment = self.new_moment()
        with self.frozen():
            first(moment)
        self.report_all()
        self.rng.choice([self.idle, self.compact, self.split])()
        self.report_all(4, 100)
        self.await_health()
        with self.frozen():
            second(moment)

    def copy_logs_first(self):
        self.copy_slowly(self.copy_logs, self.copy_the_rest)

    def copy_logs_last(self):
        self.copy_slowly(self.copy_the_rest, self.copy_logs)

    def begin_a_recovery(self, has_cut):
        """Two servers fall behind, and the other three are copied and then lost. No server is added, so it cannot end."""
        self.doubt_the_last_reports()
        self.kill(4, 5)
        self.report_all()
        self.snapshot()
        destroy(self, 1, 2, 3)
        self.start(4, 5)
        command, _ = begin_unsafe_recovery(self, [1, 2, 3])
        time.sleep(15 * has_cut)  # Nothing shows when each log is cut, and a restore must hold either way.
        command.kill()
        moment = self.new_moment()
        self.stop()
        self.copy_logs(moment)
        self.copy_the_rest(moment)
        moment.logged = set()
