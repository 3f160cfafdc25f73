"""A group of real server processes on loopback, driven only through the command line. WRENFIELD names the
binary."""

import atexit
import base64
import contextlib
import glob
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess as sp
import sys
import tempfile
import time
from pathlib import Path
from types import MappingProxyType

from https import call

BINARY = os.environ.get("WRENFIELD", "target/release/wrenfield")
TIMED_OUT = 124
os.environ["WRENFIELD_UNPROTECTED_STORE"] = "1"  # Most cases' stores are folders.
os.environ["WRENFIELD_NEW_LINES"] = "1"  # Cases send equal reports until one is acknowledged.
os.environ["WRENFIELD_ONLY_LEDGER"] = (
    "1"  # Cases need vehicles that report unregistered, as earlier releases' do.
)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))


def noise(count, size=1000):
    return [base64.b64encode(os.urandom(size * 3 // 4)).decode() for _ in range(count)]


def pieces_in(folders):
    """The pieces of history in the folders that match. An unfinished copy of one does not count."""
    return sorted(it for it in glob.glob(f"{folders}/*.par*") if not it.endswith(".partial"))


def copy_live_store(store, to):
    """Copies a folder in which servers may be replacing backups, again and again until no object came or went
    meanwhile. Unfinished uploads are left out, and what `to` already has is kept. Returns `to`."""

    def objects_in(folder):
        found = (it for it in Path(folder).rglob("*") if "#" not in it.name and it.is_file())
        return {it.relative_to(folder) for it in found}

    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        with tempfile.TemporaryDirectory() as attempt, contextlib.suppress(shutil.Error):
            shutil.copytree(store, attempt, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*#*"))
            if objects_in(attempt) == objects_in(store):
                return shutil.copytree(attempt, to, dirs_exist_ok=True)
        time.sleep(0.1)
    sys.exit(f"set-up failed: no copy of {store} was whole")


def is_running(process):
    """It has neither ended nor been paused."""
    return process.poll() is None and ") T " not in Path(f"/proc/{process.pid}/stat").read_text()


def verdict(broken, summary):
    print(("BROKEN: " if broken else "held: ") + summary)
    sys.exit(bool(broken))


def need(fact, otherwise):
    if not fact:
        sys.exit(f"set-up failed: {otherwise}")
    return fact


def wait_for(what, is_true, seconds=90):
    deadline = time.monotonic() + seconds
    while not is_true():
        if time.monotonic() > deadline:
            sys.exit(f"set-up failed: timed out waiting for {what}")
        time.sleep(0.3)


def cannot_tell(why):
    """Only for what a machine lacks, such as root. A set-up that has gone wrong must fail, with `need`."""
    print(f"skipped: {why}")
    sys.exit()


def is_refused(done, reason):
    """Whether a command failed, and said `reason`. One that hung, or failed for another, has shown nothing."""
    if done.returncode and (done.returncode == TIMED_OUT or reason not in f"{done.stdout}{done.stderr}"):
        sys.exit(f"set-up failed: expected {reason!r}, and got exit {done.returncode}: {done.stderr!r}")
    return bool(done.returncode)


def claim_network():
    """The first three numbers of loopback addresses that no other group takes until this script has ended.
    Chance is not enough: some two of a few hundred groups, run ten at a time, would meet in one run of 20."""
    claim = socket.socket(type=socket.SOCK_DGRAM)
    atexit.register(claim.close)
    for _ in range(100):
        net = f"127.{random.randint(64, 250)}.{random.randint(1, 250)}"
        with contextlib.suppress(OSError):
            claim.bind((f"{net}.1", 27099))
            return net
    sys.exit("set-up failed: cannot bind in 127.0.0.0/8")


def spread_for(sites):
    """A plan's first line. Cases choose servers by their numbers, and so count on voters in the five nearest sites.
    One that is given `wide` chooses them from the layout, and has the default."""
    return 'spread = "nearest"\n' if len(sites) > 5 and not Group.restorer and "wide" not in sys.argv else ""


class Group:
    """`sites` gives the number of servers in each site. Sites are named s1, s2, ... and servers are
    numbered from 1. Commands and servers run `binary`, except for the servers that `installed` lists."""

    binary, installed = BINARY, MappingProxyType({})
    # After a restore, the rig's server 1 is the new group's server `renumbered` + 1.
    renumbered = 0
    # See previous_release.restores_in_place.
    restorer, restores_left = None, 0

    def __init__(self, sites, flush_bytes=None, binary=BINARY, **tuning):
        self.binary, self.installed = self.restorer or binary, {}
        self.root, self.tuning, self.servers = tempfile.mkdtemp(), tuning, {}
        self.dir, self.net, self.count = f"{self.root}/group", claim_network(), 0
        atexit.register(self.close)
        sys.addaudithook(self.forbid_live_copies)
        plan = spread_for(sites) + "".join(
            f'[[site]]\nname = "s{n}"\nlocation = [{n}.0, 0.0]\n' for n in range(1, len(sites) + 1)
        )
        for site, servers in enumerate(sites, 1):
            for _ in range(servers):
                self.count += 1
                vehicles, peers, api = self.addresses(self.count)
                plan += f'[[server]]\nsite = "s{site}"\ndata_dir = "{self.data(self.count)}"\n'
                plan += f'listen = {{ vehicles = "{vehicles}", peers = "{peers}", api = "{api}" }}\n'
        open(f"{self.root}/plan.toml", "w").write(plan)
        self.must("init", f"{self.root}/plan.toml")
        for path in glob.glob(f"{self.dir}/**/founding.json", recursive=True) if flush_bytes else []:
            self.edit(path, r'("(?:cut|flush)_bytes": *)\d+', rf"\g<1>{flush_bytes}")
        for server in range(1, self.count + 1):
            self.tune(server)

    def addresses(self, server):
        return [f"{self.net}.{server}:{port}" for port in (27100, 27101, 27102)]

    def data(self, server):
        return f"{self.root}/data{server}"

    def config(self, server):
        return f"{self.dir}/servers/{server + self.renumbered}/server.toml"

    @staticmethod
    def edit(path, pattern, replacement):
        text = re.sub(pattern, replacement, open(path).read())
        open(path, "w").write(text)

    def tune(self, server):
        for key, value in {"data_dir": f'"{self.data(server)}"', **self.tuning}.items():
            self.edit(self.config(server), rf"{key} = .*", f"{key} = {value}")

    def command(self, *args):
        return [self.binary, "--dir", self.dir, *map(str, args)]

    def server_command(self, server):
        return [self.installed.get(server, self.binary), "server", "--config", self.config(server)]

    def install(self, binary):
        """Stops the running servers, and starts them all on that release, which also runs the commands from then on."""
        running = [it for it, process in self.servers.items() if process.poll() is None]
        self.kill(*running)
        self.binary, self.installed = binary, {}
        self.start(*running)

    def migrate(self, declares_wiped=True):
        """Takes a group of an earlier release to this one, as docs/upgrading.md says for 0.1.0 and 0.2.0."""
        self.install(BINARY)
        self.await_answers(*self.servers)
        said = self.must("upgrade", "--finalise", timeout=300)
        if declares_wiped:
            self.must("declare-wiped", "--earlier-stores", "--earlier-disks")
        return said

    def run(self, *args, input=None, timeout=120):
        try:
            done = sp.run(self.command(*args), capture_output=True, text=True, input=input, timeout=timeout)
        except sp.TimeoutExpired:
            return sp.CompletedProcess(args, TIMED_OUT, "", "timed out")
        if self.restores_left and "--in-place" in args and not done.returncode:
            self.restores_left -= 1
            if not self.restores_left:
                self.migrate()
        return done

    def must(self, *args, **options):
        done = self.run(*args, **options)
        if done.returncode:
            sys.exit(f"set-up failed: {args}: {done.stdout}{done.stderr}")
        return done.stdout

    def found(self):
        self.start(*range(1, self.count + 1))
        if self.run("bootstrap", "--help").returncode == 0:
            self.must("bootstrap")
        self.await_health()
        return self

    def start(self, *servers):
        for server in servers:
            log = open(f"{self.root}/server{server}.log", "a")
            self.servers[server] = sp.Popen(self.server_command(server), stdout=log, stderr=log)

    def kill(self, *servers):
        for server in servers:
            self.servers[server].kill()
        for server in servers:
            self.servers.pop(server).wait()

    @contextlib.contextmanager
    def paused(self, *servers):
        """Those servers, or else all. The signal alone is not enough: their threads run on for a moment."""
        processes = [self.servers[it] for it in servers or self.servers]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
            os.waitpid(process.pid, os.WUNTRACED)
        yield
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def copy_disk(self, server, to, without=()):
        """Copies a running server's data directory as it is at one moment, but for the names that match `without`."""
        with self.paused(server):
            shutil.copytree(
                self.data(server), to, ignore=shutil.ignore_patterns(*without), dirs_exist_ok=True
            )

    def forbid_live_copies(self, event, args):
        """An audit hook. A copy of a disk that is being written fails only now and then, so this fails it every time."""
        if event == "shutil.copytree":
            sources = args[:1]
        elif event == "subprocess.Popen" and args[0] == "cp":
            sources = args[1][1:-1]
        else:
            return
        for server, process in list(self.servers.items()):
            if any(Path(it).is_relative_to(self.data(server)) for it in sources) and is_running(process):
                sys.exit(f"set-up failed: server {server} is running, so use `copy_disk` or `paused`")

    def restart_empty(self, *servers):
        self.kill(*(server for server in servers if server in self.servers))
        for server in servers:
            shutil.rmtree(self.data(server))
        self.start(*servers)

    def forget_having_run(self, *servers):
        """As on new machines, with copies of their folders from before the bootstrap. They must have stopped."""
        group = Path(self.dir, "admin/group.id").read_text().strip()
        for server in servers:
            name = f"has-run.server-{server + self.renumbered}.group-{group}"
            runtime_dirs = f"{self.root}/run{server}", f"/dev/shm/wrenfield-{os.geteuid()}"
            for folder in os.path.dirname(self.config(server)), *runtime_dirs:
                Path(folder, name).unlink(missing_ok=True)

    def must_restore(self, *options, **sources):
        if (done := self.restore(*options, **sources)).returncode:
            sys.exit(f"set-up failed: restore: {done.stderr}")
        return done

    def restore(self, *options, disks=None, old_dir=None):
        """Stops the servers, and restores from `disks`, or else theirs, and from the group's `lake` unless a store is given.
        Unless that is refused, the new group takes this one's place: its folder, addresses and data directories."""
        self.kill(*self.servers)
        if disks is None:
            disks = sorted(map(os.path.dirname, glob.glob(f"{self.root}/data[0-9]*/wrenfield-v*")))
        if not {"--from", "--to"} & set(options):
            os.makedirs(new := f"{self.root}/new-lake", exist_ok=True)
            options += ("--from", self.lake) if getattr(self, "lake", None) else ("--to", new)
        own, self.dir = self.dir, f"{self.root}/restored"
        sources = ["--old-dir", old_dir or own, *(["--disk", *disks] if disks else [])]
        done = self.run("restore", *sources, *options, "--yes", timeout=300)
        self.dir = own
        print("$ restore", *options, "->", done.returncode, done.stdout, done.stderr, flush=True)
        if done.returncode:
            return done
        self.former = tempfile.mkdtemp(dir=self.root)
        for path in self.dir, *glob.glob(f"{self.root}/data[0-9]*"), *glob.glob(f"{self.root}/run[0-9]*"):
            shutil.move(path, self.former)
        os.rename(f"{self.root}/restored", self.dir)
        if os.path.exists(vehicles := f"{self.former}/group/vehicles"):
            shutil.copytree(vehicles, f"{self.dir}/vehicles", dirs_exist_ok=True)
        ids = sorted(map(int, os.listdir(f"{self.dir}/servers")))
        self.renumbered, self.count = ids[0] - 1, len(ids)
        for server in range(1, self.count + 1):
            self.tune(server)
        self.found()
        return done

    def add(self, site):
        self.count += 1
        self.must("add", "--site", site, "--listen", ",".join(self.addresses(self.count)))
        self.tune(self.count)
        self.start(self.count)

    def status(self):
        return json.loads(self.run("status", "--json", timeout=20).stdout or "{}")

    def await_health(self):
        for _ in range(200):
            if self.status().get("condition") == "healthy":
                return
            time.sleep(0.3)
        print((done := self.run("status")).stdout, done.stderr, flush=True)
        sys.exit("set-up failed: the group is not healthy")

    def await_answers(self, *servers):
        """Until each has opened its disk and says what it holds, which needs no quorum."""
        for it in servers:
            wait_for(f"server {it}", lambda it=it: call(self, it, "admin", "GET", "/v1/replicas")[0] == 200)

    def await_caught_up(self):
        """Until each running replica of each shard has saved all that its leader has committed."""

        def has_caught_up(log):
            running = (it for it in log["followers"] if it["server"] - self.renumbered in self.servers)
            return log["followers"] and all(it["acked"] >= log["commit"] for it in running)

        def all_have():
            code, status = call(self, min(self.servers), "admin", "GET", "/v1/status")
            shards = (it for name, it in status["logs"] if name != "control") if code == 200 else [None]
            return all(it and has_caught_up(it["replica"]) for it in shards)

        wait_for("every replica to catch up", all_have)

    def send(self, name, lines, via, patience=30):
        """Whether all were acknowledged."""
        text = "".join(f"{line}\n" for line in lines)
        return (
            self.run(
                "send", name, "--to", self.addresses(via)[0], "--patience", patience, input=text, timeout=600
            ).returncode
            == 0
        )

    def count_reports(self, name, via):
        """None if the query gave an error, which is allowed where a short answer is not."""
        done = self.run("query", name, "--server", via, timeout=6)
        return None if done.returncode else len(done.stdout.splitlines())

    def await_count(self, name, via):
        """The count in the first answer, for a group that must give one."""
        deadline = time.monotonic() + 120
        while (count := self.count_reports(name, via)) is None:
            if time.monotonic() > deadline:
                sys.exit(f"set-up failed: no query of {name} is answered")
            time.sleep(0.5)
        return count

    def close(self):
        self.kill(*self.servers)
        shutil.rmtree(self.root, ignore_errors=True)
