"""Adds to rig.py what the scripts about `restore` share: a folder as the archive, cold copies, and groups
that are restored."""

import atexit
import glob
import json
import os
import re
import shutil
import subprocess as sp
import sys
import tempfile

from group import claim_network, pieces_in, wait_for
from https import call
from rig import Rig


class Fleet(Rig):
    lake = None

    def with_archive(self, after="1s"):
        self.lake = self.lake or f"{self.root}/lake"
        os.makedirs(self.lake, exist_ok=True)
        self.must("archive", "set", self.lake, "--after", after)
        return self

    @property
    def id(self):
        return "%016x" % json.load(open(f"{self.dir}/founding.json"))["group"]

    def holders(self, shard):
        layout = call(self, min(self.servers), "admin", "GET", "/v1/directory")[1]["layout"]
        return sorted(layout["shards"][str(shard)]["placement"]["holders"])

    def copy_folder(self, name):
        return shutil.copytree(self.dir, f"{self.root}/{name}")

    def run_from(self, folder, *args, **options):
        """Runs a command from another copy of the group's folder, and prints what it said."""
        own, self.dir = self.dir, folder
        done = self.run(*args, **options)
        self.dir = own
        print(f"$ [{os.path.basename(folder)}]", *args, "->", done.returncode)
        print(done.stdout + done.stderr)
        return done

    def backups(self):
        """The names of each shard's backups."""
        folders = glob.glob(f"{self.lake}/group-{self.id}/backups/*")
        return {
            int(os.path.basename(it)): {name for name in os.listdir(it) if "#" not in name} for it in folders
        }

    def remove_traces(self, lake, backups):
        """Takes from `lake` whatever shows that the group has run since it had those `backups`."""
        for folder in ("footprints", "ranks"):
            shutil.rmtree(f"{lake}/group-{self.id}/{folder}", ignore_errors=True)
        for folder in glob.glob(f"{lake}/group-{self.id}/backups/*"):
            kept = backups.get(int(os.path.basename(folder)), set())
            for name in set(os.listdir(folder)) - kept:
                os.remove(f"{folder}/{name}")
            if not kept:
                os.rmdir(folder)

    def await_backups(self):
        """Until each shard has been backed up twice more, so that the backups have all that has happened
        so far."""
        shards = [shard["id"]["shard"] for shard in self.status()["shards"]]
        for _ in range(2):
            seen = self.backups()
            wait_for(
                "backups",
                lambda seen=seen: all(self.backups().get(it, set()) - seen.get(it, set()) for it in shards),
            )

    def await_archived(self):
        """Until no server has a report on its own disk, and the backups say so."""
        self.must("compact")
        wait_for("archiving", lambda: not any(pieces_in(f"{self.data(it)}/shards/*") for it in self.servers))
        self.await_backups()

    def give_up_objects(self):
        """Those that are missing from the archive, once `status` names them. Returns when the backups say so."""
        is_named = lambda: "unsafe-recover --history" in " ".join(self.status().get("advice", []))
        wait_for("`status` to miss an object", is_named)
        self.must("unsafe-recover", "--history", "--yes")
        self.await_backups()

    def stop(self):
        """Stops every server cleanly, as before a cold copy."""
        for process in self.servers.values():
            process.terminate()
        for process in self.servers.values():
            process.wait()
        self.power_off(*self.servers)

    def take_cold_copy(self, snapshot=False):
        """A snapshot differs from a copy of files only in that `origin` stays the very same file. A hard
        link does that."""
        self.copied = list(self.servers)
        self.stop()
        self.copy_disks(snapshot)
        self.start(*self.copied)
        self.await_health()

    def take_snapshots_while_running(self):
        self.copied = list(self.servers)
        with self.paused():
            self.copy_disks(snapshot=True)

    def copy_disks(self, snapshot):
        for server in self.copied:
            copy = f"{self.root}/copy{server}"
            sp.run(["cp", "-a", self.data(server), copy], check=True)
            if snapshot:
                os.remove(f"{copy}/origin"), os.link(f"{self.data(server)}/origin", f"{copy}/origin")
        self.is_snapshot = snapshot

    def return_to_cold_copy(self):
        self.lose_every_disk()
        for server in self.copied:
            sp.run(["cp", "-a", f"{self.root}/copy{server}", self.data(server)], check=True)
            if self.is_snapshot:
                (
                    os.remove(f"{self.data(server)}/origin"),
                    os.link(f"{self.root}/copy{server}/origin", f"{self.data(server)}/origin"),
                )
        self.start(*self.copied)
        wait_for("the servers to start", lambda: self.status().get("condition"))

    def lose_every_disk(self):
        running = list(self.servers)
        self.power_off(*running)
        for server in running:
            shutil.rmtree(self.data(server))

    def enroll(self, name, home="s1"):
        return re.search(r"\b[0-9a-f]{16}\b", self.must("enroll", name, "--home", home)).group()

    def report(self, name, lines, home=None, patience=20):
        """Sends as the vehicle that `home`, or else this group, enrolled. Returns whether all were
        acknowledged."""
        credentials = glob.glob(f"{(home or self).dir}/vehicles/{name}/*.json")[0]
        to, text = self.addresses(min(self.servers))[0], "".join(f"{line}\n" for line in lines)
        return (
            self.run(
                "send", "--credentials", credentials, "--to", to, "--patience", patience, input=text
            ).returncode
            == 0
        )

    def query(self, name, *options):
        """The reports, and the error if there was one."""
        done = self.run("query", name, "--format", "text", *options, timeout=30)
        return done.stdout.split(), done.returncode and done.stderr.strip()


class Restored(Fleet):
    """The group that `restore` founds on other addresses, from the archive of `old`. `said` is that
    command's outcome."""

    def __init__(self, old, *options, sites=(1,) * 5, first=None, is_careless=False):
        # Most cases leave the old group running, as one that is only cut off would be.
        if old.servers and not is_careless and "--rehearse" not in options:
            options += ("--despite-running",)
        self.root, self.tuning, self.servers, self.shim, self.lake = (
            tempfile.mkdtemp(),
            old.tuning,
            {},
            None,
            old.lake,
        )
        self.dir, self.net = f"{self.root}/group", claim_network()
        atexit.register(self.close)
        self.first = first or old.count + 1
        self.count = self.first - 1
        plan = "".join(
            f'[[site]]\nname = "s{n}"\nlocation = [{n}.0, 0.0]\n' for n in range(1, len(sites) + 1)
        )
        for site, servers in enumerate(sites, 1):
            for _ in range(servers):
                self.count += 1
                vehicles, peers, api = self.addresses(self.count)
                plan += f'[[server]]\nsite = "s{site}"\ndata_dir = "{self.data(self.count)}"\n'
                plan += f'listen = {{ vehicles = "{vehicles}", peers = "{peers}", api = "{api}" }}\n'
        open(f"{self.root}/plan.toml", "w").write(plan)
        self.said = self.run(
            "restore",
            "--old-dir",
            old.dir,
            "--from",
            self.lake,
            "--plan",
            f"{self.root}/plan.toml",
            "--yes",
            *options,
        )

    def found(self):
        if self.said.returncode:
            sys.exit(f"set-up failed: restore: {self.said.stderr}")
        ids = sorted(map(int, os.listdir(f"{self.dir}/servers")))
        for server in ids:
            self.tune(server)
        self.start(*ids)
        self.must("bootstrap")
        self.await_health()
        return self
