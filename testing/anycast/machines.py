"""The guide's group: on each machine a server, BIRD, and the announcer under its unit's rules."""

import os
import shlex
import socket
import subprocess
import threading
import time
from pathlib import Path

import guide
from network import Carrier, Host, give, join, shell

from group import Group

V4, V6 = guide.ADDRESSES.values()
# The ways to hold the addresses, which the machines take in turn.
HOLDINGS = [
    guide.block("dev lo"),
    f"ip address add {V4} dev eth0; ip address add {V6} dev eth0",
    f"ip route add local {V4} dev lo; ip route add local {V6} dev lo",
    # A bridge with no ports serves as a dummy interface, which not every kernel has.
    f"ip link add any type bridge; ip link set any up; "
    f"ip address add {V4} dev any; ip address add {V6} dev any",
]


def install(built):
    """Puts the program on the path, in a folder in memory that goes with this mount namespace."""
    program, scratch = built.read_bytes(), Path("/dev/shm")
    shell(f"mount -t tmpfs none {scratch}")
    (binary := scratch / "wrenfield").write_bytes(program)
    binary.chmod(0o755)
    os.environ["PATH"] = f"{scratch}:{os.environ['PATH']}"
    return binary


class AnycastGroup(Group):
    def __init__(self, binary, scratch, more_lines=""):
        super().__init__(binary, scratch / "fleet", scratch)
        self.anycast = [f"::ffff:{V4}", V6]
        self.carrier = Carrier(self.logs)
        self.sites = [site.name for site in self.carrier.sites]
        (scratch / "machines.txt").write_text(guide.MACHINES + more_lines)
        self.follow("init machines.txt")
        self.servers = [Machine(self, number, host) for number, host in enumerate(guide.HOSTS, 1)]

    def follow(self, step):
        shell(guide.block(step), cwd=self.scratch)

    def reached(self, family):
        """The servers to which the kernels' routes lead a vehicle."""
        uplinks = self.carrier.next_hops(family)
        hops = {
            hop
            for site in self.carrier.sites
            if site.uplink[family] in uplinks
            for hop in site.next_hops(family)
        }
        return {server for server in self.servers if server.addresses[family] in hops}


class Machine(Host):
    def __init__(self, group, number, host):
        super().__init__(f"server{number}", group.logs)
        *_, site, last = host.split(".")
        self.id, self.host, self.site = number, host, group.carrier.sites[int(site) - 1]
        self.addresses = {4: host, 6: f"2001:db8:{site}::{last}"}
        self.folder = group.dir / "servers" / str(number)
        self.bird_file = self.folder / "bird.conf"
        join(self.site, self.name, self, "eth0")
        self.plug_in()
        give(self, "eth0", self.addresses, gateways=self.site.lan)
        self.set("ipv6/bindv6only", number % 2)
        self.start()
        self.shell(HOLDINGS[(number - 1) % len(HOLDINGS)])
        shell(guide.block("session-quick.conf").replace("/etc/bird", str(self.folder)))
        self.start_bird()
        self.start_announcer()

    def __repr__(self):
        return self.name

    def as_installed(self, line):
        line = line.replace("/etc/wrenfield", str(self.folder))
        program, *arguments = shlex.split(line)
        return [os.path.basename(program), *arguments]

    def start(self):
        self.process = self.spawn(
            "server", self.as_installed("wrenfield server --config /etc/wrenfield/server.toml")
        )

    def kill(self):
        self.process.kill()
        self.process.wait()

    def start_announcer(self):
        self.announcer = Unit(self)
        self.announcer.start()

    def plug_in(self):
        self.site.shell(f"ip link set {self.name} master lan")

    def unplug(self):
        """Behind a switch, so the router's own link stays up, and only BFD can tell it."""
        self.site.shell(f"ip link set {self.name} nomaster")

    def part_from(self, others, verb="add"):
        """Drops all between it and them. Vehicles still reach it, and its BGP sessions stay up."""
        self.shell("\n".join(f"ip route {verb} blackhole {other.host}" for other in others))
        for other in others:
            other.shell(f"ip route {verb} blackhole {self.host}")

    def health(self):
        command = self.as_installed(guide.block("wrenfield health").splitlines()[0])
        return subprocess.run([*self.enter, *command], capture_output=True, text=True)

    def routes(self):
        """What its router has from it, in each family."""
        return [self._route(address) for address in self.addresses.values()]

    def _route(self, address):
        shown = self.site.shell(f"birdc 'show route all where from = {address}'")
        return "last resort" if "(65535,0)" in shown else "healthy" if "BGP" in shown else "withdrawn"


class Unit(threading.Thread):
    """Stands in for systemd. It keeps to the unit's commands, watchdog and restarts."""

    def __init__(self, machine):
        super().__init__(daemon=True)
        self._machine, self._stopping = machine, False

    def run(self):
        path = self._machine.folder / "notify"
        path.unlink(missing_ok=True)
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notices:
            notices.bind(str(path))
            notices.settimeout(0.1)
            self._run_once(notices)
            while guide.UNIT["Restart"] == "always" and not self._stopping:
                time.sleep(int(guide.UNIT["RestartSec"].removesuffix("ms")) / 1000)
                self._run_once(notices)

    def stop(self):
        self._stopping = True
        self.join()

    def _run_once(self, notices):
        self.process = self._spawn("ExecStart", env=os.environ | {"NOTIFY_SOCKET": notices.getsockname()})
        heard, limit_s = time.monotonic(), int(guide.UNIT["WatchdogSec"])
        while self.process.poll() is None and not self._stopping:
            try:
                if b"WATCHDOG=1" in notices.recv(100):
                    heard = time.monotonic()
            except TimeoutError:
                if time.monotonic() - heard > limit_s:
                    break
        self.process.kill()
        self.process.wait()
        self._spawn("ExecStopPost").wait()

    def _spawn(self, setting, **options):
        return self._machine.spawn("announce", self._machine.as_installed(guide.UNIT[setting]), **options)
