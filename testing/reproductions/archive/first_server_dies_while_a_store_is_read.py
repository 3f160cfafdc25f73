"""Server 1 dies while `archive set` reads the new store, and stays down. The others read every object, so the command must finish.
control: server 2 dies instead."""

import subprocess as sp
import sys
import threading

from group import verdict
from stores_rig import Bucket, Fleet

store, group = Bucket(), Fleet().found()
group.enroll("van")
group.must("archive", "set", store.url, "--after", "1s")
assert group.report("van", ["a", "b"], patience=90)
group.await_archived()
group.must("archive", "pause")
second, is_reading, may_read = Bucket(), threading.Event(), threading.Event()
second.objects.update(store.objects)


def hold_reads(method, key, _):
    if method in ("GET", "HEAD") and key.endswith(".parquet"):
        is_reading.set(), may_read.wait(120)


second.hook = hold_reads
command = sp.Popen(group.command("archive", "set", second.url), stdin=sp.DEVNULL, stderr=sp.PIPE, text=True)
assert is_reading.wait(120)
group.kill(2 if "control" in sys.argv else 1)
may_read.set()
said = command.communicate(timeout=120)[1].strip()
verdict(command.returncode != 0, f"`archive set` ends with {command.returncode}: {said}")
