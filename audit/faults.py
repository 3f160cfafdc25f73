"""Hurts servers, and writes each fault in the record."""

import shutil
import signal
import subprocess
import time

from group import PEERS_PORT, positions_in
from record import Disks, Fault, Paused, Tried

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
        for server in servers:
            server.freeze()
        for server in servers:
            server.disk.lose_power()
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

    def damage(self, pattern, dice, *servers):
        self._note("bit flips", servers)
        for server in servers:
            server.disk.flip_a_bit_in_each(pattern, dice)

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
        listing = self._group.run_once(["inspect", "--json", copy]).stdout
        shutil.rmtree(copy)
        return positions_in(listing)

    def _end(self, server, how=signal.SIGKILL):
        self.note_if_exited(server)
        server.kill(how)

    def _note(self, kind, servers):
        self._record.add(Fault(time.monotonic(), kind, [server.host for server in servers]))


def nft(commands):
    subprocess.run(["nft", commands], check=True)
