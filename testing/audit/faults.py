"""Hurts servers, and writes each fault in the record."""

import shutil
import signal
import subprocess
import time

from group import PEERS_PORT, positions_in
from harms import flip
from record import BlackedOut, Disks, Fault, Paused, Tried

NO_CUTS = "flush ruleset; add table ip cuts; add chain ip cuts input { type filter hook input priority 0; }"


class Faults:
    def __init__(self, group, record):
        self._group, self._record = group, record
        self.heal()

    def kill(self, *servers):
        self._note("kill", servers)
        for server in servers:
            self._end(server)

    def terminate(self, *servers):
        self._note("orderly stop", servers)
        for server in servers:
            self._end(server, signal.SIGTERM)

    def start(self, *servers):
        for server in servers:
            server.start()

    def pause(self, *servers):
        self._note("pause", servers)
        for server in servers:
            server.freeze()

    def resume(self, *servers):
        for server in servers:
            self._record.add(Paused(server.frozen_at, time.monotonic(), server.host))
            server.thaw()

    def cut_off(self, *servers, deaf_only=False):
        """Silently drops packets between these servers and the rest. Clients still reach them all."""
        self._note("one-way cut" if deaf_only else "cut", servers)
        strays = ["ss", "-Htn", "state", "established", "src", "127.0.0.1", "dport", f":{PEERS_PORT}"]
        if subprocess.run(strays, capture_output=True, check=True).stdout:
            raise RuntimeError(
                "a server dials from an address that is not its own, so a cut would not be real"
            )
        inside = ", ".join(server.host for server in servers)
        outside = ", ".join(server.host for server in self._group.servers if server not in servers)
        for source, target in [(outside, inside)] + ([] if deaf_only else [(inside, outside)]):
            nft(f"add rule ip cuts input ip saddr {{ {source} }} ip daddr {{ {target} }} drop")

    def heal(self):
        nft(NO_CUTS)

    def lose_power(self, *servers):
        self._note("power loss", servers)
        running = [server for server in servers if server.process]
        for server in running:
            server.freeze()
        for server in servers:
            server.disk.lose_power()
            if server in running:
                self._end(server)
            server.lose_memory()
            server.disk.regain_power()

    def back_up(self, *servers):
        for server in servers:
            server.freeze()
            server.disk.back_up()
            server.thaw()

    def wipe(self, *servers):
        self._note("wipe", servers)
        for server in servers:
            server.disk.wipe()

    def roll_back(self, *servers):
        self._note("rollback", servers)
        for server in servers:
            server.disk.roll_back()

    def damage(self, pattern, dice, *servers, harm=flip):
        self._note(f"damage ({harm.__name__})", servers)
        for server in servers:
            server.disk.harm_each(pattern, harm, dice)

    def damage_log(self, harm, dice, server, place):
        """At a place that `Disk.end_of_log` gave earlier."""
        self._note(f"damage ({harm.__name__})", [server])
        harm(place[0], dice, place[1])

    def afflict(self, how, part_of_path, *servers):
        """Until it is mended, "syncs hang", "syncs fail", "reads hang" or "reads fail"."""
        self._note(how, servers)
        for server in servers:
            server.dials.set(how, part_of_path)

    def slow(self, what, each_s, *servers):
        """Until they are mended, their "syncs", "flushes", "reads", "archive" or "datagrams" are slower."""
        self._note(f"slow {what}", servers)
        for server in servers:
            server.dials.set(f"{what} lag", round(each_s * 1e6))

    def mend(self):
        for server in self._group.servers:
            if server.dials:
                server.dials.mend_disk()

    def set_clocks(self, ahead_s, *servers):
        self._note("step of wall clocks", servers)
        for server in servers:
            server.dials.set("clock", ahead_s)

    def fill(self, reserves_left, *servers):
        self._note("full disk", servers)
        for server in servers:
            server.disk.fill(reserves_left)

    def black_out_and_read_disks(self):
        servers = self._group.servers
        self.lose_power(*servers)
        self._note("blackout", [])
        holds = {server.host: self._inspect(server) for server in servers}
        self._record.add(Disks(time.monotonic(), {server.host: server.site for server in servers}, holds))

    def note_if_exited(self, server):
        code = server.process.returncode if server.exited() else None
        what = f"server {server.id} runs until it is stopped (exit code: {code})"
        self._record.add(Tried(time.monotonic(), "service", code is None, what))

    def _inspect(self, server):
        if not server.disk.data.exists():
            return {}
        # On a copy, so that it is the server that has to recover from the disk as it lay.
        copy = shutil.copytree(server.disk.data, self._group.scratch / "inspected")
        inspection = self._group.run_once(["inspect", "--json", "--flushes", copy])
        with open(self._group.logs / "inspect.log", "a") as log:
            print(f"{time.monotonic():.1f} server {server.id}: {inspection.stderr.strip()}", file=log)
        shutil.rmtree(copy)
        return positions_in(inspection.stdout)

    def _end(self, server, how=signal.SIGKILL):
        self.note_if_exited(server)
        server.kill(how)
        if not self._group.is_running("server"):
            self._record.add(BlackedOut(time.monotonic()))

    def _note(self, kind, servers):
        self._record.add(Fault(time.monotonic(), kind, [server.host for server in servers]))


def nft(commands):
    subprocess.run(["nft", commands], check=True)
