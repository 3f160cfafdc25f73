"""A group with a busy vehicle, so that light voters rest, or a relay passes appends on."""

import atexit
import contextlib
import itertools
import subprocess as sp
import threading
import time

from group import wait_for
from https import call
from rig import Rig


def line(seq: int) -> str:
    return f"report-{seq:08}-" + "x" * 900


class Busy(Rig):
    """The vehicles `busy` and `other` are at home in the first site."""

    def __init__(self, sites: list[int], flush_bytes: int, redundancy: str) -> None:
        super().__init__(sites, flush_bytes=flush_bytes)
        self.found()
        self.must("redundancy", redundancy)
        for name in "busy", "other":
            self.must("enroll", name, "--home", "s1")
        command = self.command("send", "busy", "--to", self.addresses(1)[0], "--patience", 600)
        self.sender = sp.Popen(command, stdin=sp.PIPE, stdout=sp.DEVNULL, text=True)
        atexit.register(self.sender.kill)
        threading.Thread(target=self.report, daemon=True).start()

    def report(self) -> None:
        with contextlib.suppress(OSError):
            for seq in itertools.count():
                print(line(seq), file=self.sender.stdin, flush=True)
                time.sleep(0.02)

    def resting(self) -> list[int]:
        """The followers of the first shard that its leader calls caught up, though they are many entries behind."""
        code, status = call(self, 1, "admin", "GET", "/v1/status")
        logs = (
            [it["replica"] for name, it in status["logs"] if it and name == {"shard": 0}]
            if code == 200
            else []
        )
        return sorted(
            it["server"]
            for log in logs
            for it in log["followers"]
            if it["caught_up"] and it["acked"] + 30 < log["commit"]
        )

    def await_rest(self) -> None:
        wait_for("servers 4 and 5 to rest", lambda: self.resting() == [4, 5], 300)
