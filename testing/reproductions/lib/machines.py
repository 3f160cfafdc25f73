"""A group whose servers each run from a copy of their folder, as on separate machines."""

import os
import shutil
import subprocess as sp
import time

from group import TIMED_OUT
from rig import Rig


class Machines(Rig):
    began = time.monotonic()

    def machine(self, server):
        return f"{self.root}/machine{server}"

    def server_command(self, server):
        if not os.path.exists(self.machine(server)):
            shutil.copytree(f"{self.dir}/servers/{server}", self.machine(server))
        config = f"{self.machine(server)}/server.toml"
        return [self.installed.get(server, self.binary), "server", "--config", config]

    def copy_to(self, server, *files):
        for name in files:
            shutil.copy(f"{self.dir}/servers/{server}/{name}", self.machine(server))

    def stop(self, *servers):
        for server in servers:
            self.servers[server].terminate()
        for server in servers:
            self.servers.pop(server).wait()

    def restart(self, server, binary=None):
        self.stop(server)
        if binary:
            self.installed[server] = binary
        self.start(server)

    def say(self, *args, binary=None, dir=None, timeout=60, input=None, most=1500):
        """Runs a command, and prints what it said."""
        command = [binary or self.binary, "--dir", dir or self.dir, *map(str, args)]
        try:
            done = sp.run(command, capture_output=True, text=True, input=input or "", timeout=timeout)
        except sp.TimeoutExpired as late:
            done = sp.CompletedProcess(
                args, TIMED_OUT, (late.stdout or b"").decode(), (late.stderr or b"").decode()
            )
        said = (done.stdout + done.stderr).strip()[-most:].replace("\n", "\n    ") if most else ""
        line = f"[{time.monotonic() - self.began:5.1f}] $ {' '.join(map(str, args))} -> {done.returncode}"
        print((line + (f"\n    {said}" if said else "")).replace(self.root, "."), flush=True)
        return done

    def do(self, *args, **options):
        if (done := self.say(*args, **options)).returncode:
            raise SystemExit(f"set-up failed: {args}")
        return done.stdout

    def is_healthy_within(self, seconds):
        return self.run("status", "--wait", "--timeout", f"{seconds}s", timeout=seconds + 40).returncode == 0
