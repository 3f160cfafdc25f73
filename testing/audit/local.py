"""A group whose servers are processes on this machine. It needs a network namespace of its own."""

import re
import shutil
import signal
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import shim
from disk import Disk
from group import API_PORT, PEERS_PORT, VEHICLES_PORT, Group, set_flush_bytes, wait_until

ROUTER_HOST = "127.0.0.2"

# The default of 32 MiB would leave segments, compactions and fetches out of so short a run.
FLUSH_BYTES = 128 * 1024


class LocalGroup(Group):
    def __init__(
        self,
        binary,
        scratch,
        servers_by_site,
        period_s=3600,
        routed=False,
        can_lose_power=False,
        shimmed=False,
        replace_after_s=None,
        regions=None,
    ):
        super().__init__(binary, scratch / "group", scratch)
        self.can_lose_power = can_lose_power
        self.shim = shimmed and shim.build(scratch)
        self.replace_after_s = replace_after_s  # for each server, from its next start
        self.memory = Path(tempfile.mkdtemp(prefix="wrenfield-audit-", dir="/dev/shm"))
        self.sites = [f"s{site}" for site in range(1, len(servers_by_site) + 1)]
        self.regions = regions or [None] * len(self.sites)  # of each site
        self.router = ROUTER_HOST if routed else None
        sites = [site for site, count in enumerate(servers_by_site, 1) for _ in range(count)]
        self.servers = [Server(self, number, site) for number, site in enumerate(sites, 1)]
        self._last_id = len(self.servers)

        (scratch / "plan.toml").write_text(self._plan(period_s))
        self.command("init", scratch / "plan.toml")
        set_flush_bytes(self.dir, FLUSH_BYTES)
        for server in self.servers:
            server.start()
        self.command("bootstrap")
        if routed:
            self.spawn("router", "router")

    def close(self):
        super().close()
        shutil.rmtree(self.memory, ignore_errors=True)

    def add(self, site):
        self._last_id += 1
        server = Server(self, self._last_id, site)
        ports = (VEHICLES_PORT, PEERS_PORT, API_PORT)
        options = ["--site", f"s{site}", "--listen", ",".join(f"{server.host}:{port}" for port in ports)]
        if f"s{site}" not in self.sites:
            self.sites.append(f"s{site}")
            options += ["--location", f"{site},0", *(["--region", server.region] if server.region else [])]
        self.command("add", *options)
        config = server.folder / "server.toml"
        config.write_text(f'dial_from = "{server.host}"\n{config.read_text()}')  # links are cut by address
        server.start()
        self.servers = [*self.servers, server]
        return server

    def region_of(self, site):
        return dict(enumerate(self.regions, 1)).get(site)

    def found_another(self, folder):
        """The same plan under another root key. Its servers never run."""
        subprocess.run(
            [self.binary, "--dir", folder, "init", self.scratch / "plan.toml"],
            capture_output=True,
            check=True,
        )

    def _plan(self, period_s):
        lines = [f"rekey_period_s = {period_s}"]
        if self.router:
            lines += [
                "[router]",
                f'listen = "{ROUTER_HOST}:{VEHICLES_PORT}"',
                f'control = "{ROUTER_HOST}:7103"',
            ]
            lines += ['also_from = ["127.0.0.1"]']
        for site in range(1, len(self.sites) + 1):
            lines += ["[[site]]", f'name = "s{site}"', f"location = [{site}.0, 0.0]"]
            lines += [f'region = "{region}"'] if (region := self.region_of(site)) else []
        for server in self.servers:
            lines += ["[[server]]", f'site = "s{server.site}"', f'dial_from = "{server.host}"']
            for name, port in (("vehicles", VEHICLES_PORT), ("peers", PEERS_PORT), ("api", API_PORT)):
                lines.append(f'listen.{name} = "{server.host}:{port}"')
        return "\n".join(lines)


class Server:
    def __init__(self, group, number, site):
        self.id, self.site, self.region = number, site, group.region_of(site)
        self.host = f"127.0.{site}.{number}"
        self.folder = group.dir / "servers" / str(number)
        self.disk = Disk(group.scratch / "disks" / str(number), group.can_lose_power)
        self.runtime_dir = group.memory / str(number)
        self.dials = group.shim and shim.Dials(group.shim, group.scratch / "dials" / str(number))
        self.process = None
        self.frozen_at = None
        self._group = group

    def start(self):
        if seconds := self._group.replace_after_s:
            config = self.folder / "server.toml"
            config.write_text(re.sub(r"(?<=replace_after_s = )\d+", str(seconds), config.read_text()))
        self.process = self._group.spawn(
            f"server-{self.id}",
            "server",
            "--config",
            self.folder / "server.toml",
            "--data-dir",
            self.disk.data,
            "--runtime-dir",
            self.runtime_dir,
            environment=self.dials.environment if self.dials else None,
        )

    def freeze(self):
        """Returns once every thread has stopped."""
        self.process.send_signal(signal.SIGSTOP)
        wait_until(f"server {self.id} to freeze", lambda: self.exited() or self._threads_stopped())
        self.frozen_at = time.monotonic()

    def thaw(self):
        self.frozen_at = None
        self.process.send_signal(signal.SIGCONT)

    def kill(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait()
        self.process = self.frozen_at = None

    def lose_memory(self):
        shutil.rmtree(self.runtime_dir, ignore_errors=True)

    def exited(self):
        return self.process is not None and self.process.poll() is not None

    def time_run_by(self, thread_name):
        """The nanoseconds for which its threads of that name have run."""
        threads = Path(f"/proc/{self.process.pid}/task").iterdir()
        named = (thread for thread in threads if name_of(thread) == thread_name)
        return sum(int((thread / "schedstat").read_text().split()[0]) for thread in named)

    def _threads_stopped(self):
        try:
            threads = list(Path(f"/proc/{self.process.pid}/task").iterdir())
            return all((t / "stat").read_text().rpartition(") ")[2][0] == "T" for t in threads)
        except OSError:  # a thread ended as we looked
            return False


def name_of(thread):
    with suppress(OSError):  # it ended as we looked
        return (thread / "comm").read_text().strip()
