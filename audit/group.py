"""A group of real server processes, as its operator sees it. It needs a network namespace of its own."""

import json
import signal
import subprocess
import time
import traceback
from pathlib import Path

from disk import Disk
from handshake import Credentials

VEHICLES_PORT, PEERS_PORT, API_PORT = 7100, 7101, 7102
ROUTER_HOST = "127.0.0.2"

# Far beyond anything that a working group needs, even on a busy machine: only a stall reaches it.
PATIENCE_S = 90
WORTH_MENTIONING_S = 15

# The default of 32 MiB would leave segments, merges and fetches out of so short a run.
CUT_BYTES = 128 * 1024


class Stalled(Exception):
    """The group did not do something that it had every means to do."""


def shard_of(session):
    return session >> 48


def wait_until(what, condition):
    began = time.monotonic()
    while not (met := condition()):
        if time.monotonic() - began > PATIENCE_S:
            raise Stalled(f"waited {PATIENCE_S} s for {what}")
        time.sleep(0.2)
    if (waited_s := time.monotonic() - began) > WORTH_MENTIONING_S:
        print(
            f"  (waited {waited_s:.0f} s for {what}, at {place_in_scenario(traceback.extract_stack())})",
            flush=True,
        )
    return met


def place_in_scenario(frames):
    lines = [f"scenarios.py:{frame.lineno}" for frame in frames if frame.filename.endswith("scenarios.py")]
    return lines[0] if lines else "a scenario's end"


class Server:
    def __init__(self, group, number, site):
        self.id, self.site = number, site
        self.host = f"127.0.{site}.{number}"
        self.folder = group.dir / "servers" / str(number)
        self.disk = Disk(group.scratch / "disks" / str(number), group.can_lose_power)
        self.process = None
        self.frozen_at = None
        self._group = group

    def start(self):
        self.process = self._group.spawn(
            f"server-{self.id}",
            "server",
            "--config",
            self.folder / "server.toml",
            "--data-dir",
            self.disk.data,
        )

    def freeze(self):
        """Returns once every thread has stopped."""
        self.process.send_signal(signal.SIGSTOP)
        wait_until(f"server {self.id} to freeze", lambda: self.exited() or self._threads_stopped())
        self.frozen_at = time.monotonic()

    def thaw(self):
        self.frozen_at = None
        self.process.send_signal(signal.SIGCONT)

    def kill(self):
        self.process.kill()
        self.process.wait()
        self.process = self.frozen_at = None

    def exited(self):
        return self.process is not None and self.process.poll() is not None

    def _threads_stopped(self):
        try:
            threads = list(Path(f"/proc/{self.process.pid}/task").iterdir())
            return all((t / "stat").read_text().rpartition(") ")[2][0] == "T" for t in threads)
        except OSError:  # a thread ended as we looked
            return False


class Group:
    def __init__(self, binary, scratch, servers_by_site, period_s=3600, routed=False, can_lose_power=False):
        self.binary, self.scratch, self.can_lose_power = binary, scratch, can_lose_power
        self.dir, self.logs = scratch / "group", scratch / "logs"
        self.logs.mkdir(parents=True)
        self.sites, self.routed = len(servers_by_site), routed
        self._spawned = []
        sites = [site for site, count in enumerate(servers_by_site, 1) for _ in range(count)]
        self.servers = [Server(self, number, site) for number, site in enumerate(sites, 1)]
        self._last_id = len(self.servers)

        (scratch / "plan.toml").write_text(self._plan(period_s))
        self.command("init", scratch / "plan.toml")
        for path in self.dir.rglob("founding.json"):
            path.write_text(json.dumps(json.loads(path.read_text()) | {"cut_bytes": CUT_BYTES}))
        for server in self.servers:
            server.start()
        if routed:
            self.spawn("router", "router")

    def command(self, *arguments):
        """Runs an operator's command until it succeeds, and gives what it printed."""
        last = None

        def succeeds():
            nonlocal last
            last = self.run_once(arguments)
            return last.returncode == 0

        try:
            wait_until(f"`{arguments[0]}`", succeeds)
        except Stalled:
            raise Stalled(
                f"`wrenfield {' '.join(map(str, arguments))}` kept failing: {last.stderr}"
            ) from None
        return last.stdout

    def run_once(self, arguments, timeout_s=PATIENCE_S):
        try:
            return subprocess.run(self._argv(arguments), capture_output=True, text=True, timeout=timeout_s)
        except subprocess.TimeoutExpired as expired:
            return subprocess.CompletedProcess(arguments, -1, "", f"it did not return: {expired.stderr}")

    def enroll(self, name, home):
        self.command("enroll", name, "--home", home)
        return Credentials.from_json(
            json.loads((self.dir / "vehicles" / name / "credentials.json").read_text())
        )

    def add(self, site):
        self._last_id += 1
        server = Server(self, self._last_id, site)
        ports = (VEHICLES_PORT, PEERS_PORT, API_PORT)
        self.command(
            "add", "--site", f"s{site}", "--listen", ",".join(f"{server.host}:{port}" for port in ports)
        )
        server.start()
        self.servers = [*self.servers, server]
        return server

    def found_another(self, folder):
        """The same plan under another root key. Its servers never run."""
        subprocess.run(
            [self.binary, "--dir", folder, "init", self.scratch / "plan.toml"],
            capture_output=True,
            check=True,
        )

    def forget(self, server):
        self.servers = [other for other in self.servers if other is not server]

    def status(self):
        output = self.run_once(["status", "--json"], 15).stdout
        return json.loads(output) if output else None

    def leader_of(self, session):
        def leader():
            status = self.status()
            shards = status["shards"] if status else []
            leaders = [shard["leader"] for shard in shards if shard["id"] == {"shard": shard_of(session)}]
            return next((server for server in self.servers if server.id in leaders), None)

        return wait_until("a leader", leader)

    def wait_until_repaired(self):
        """Twice over, since a leader takes a moment to notice that a replica has restarted."""
        wait_until(
            "every copy to be repaired", lambda: self._whole() and not time.sleep(1.5) and self._whole()
        )

    def spawn(self, log_name, *arguments, output=None):
        with open(self.logs / f"{log_name}.log", "a") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": output or log, "stderr": log}
            process = subprocess.Popen(self._argv(arguments), **streams)
        self._spawned.append(process)
        return process

    def close(self):
        for process in self._spawned:
            process.kill()
            process.wait()

    def _whole(self):
        status = self.status()
        if status is None:
            return False
        (self.logs / "last-status.json").write_text(json.dumps(status, indent=1))
        return all(s["health"] == "healthy" and not s["fetching"] for s in status["servers"]) and all(
            shard["condition"] == "healthy" and not (shard["lagging"] or shard["learners"])
            for shard in [status["control"], *status["shards"]]
        )

    def _argv(self, arguments):
        return [str(word) for word in (self.binary, "--dir", self.dir, *arguments)]

    def _plan(self, period_s):
        lines = [f"rekey_period_s = {period_s}"]
        if self.routed:
            lines += [
                "[router]",
                f'listen = "{ROUTER_HOST}:{VEHICLES_PORT}"',
                f'control = "{ROUTER_HOST}:7103"',
            ]
            lines += ['also_from = ["127.0.0.1"]']
        for site in range(1, self.sites + 1):
            lines += ["[[site]]", f'name = "s{site}"', f"location = [{site}.0, 0.0]"]
        for server in self.servers:
            lines += ["[[server]]", f'site = "s{server.site}"', f'dial_from = "{server.host}"']
            for name, port in (("vehicles", VEHICLES_PORT), ("peers", PEERS_PORT), ("api", API_PORT)):
                lines.append(f'listen.{name} = "{server.host}:{port}"')
        return "\n".join(lines)
