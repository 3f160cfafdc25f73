"""A shard's leader is killed while it reads its objects for `archive set`. The command must go on with the next."""

import subprocess as sp
import threading

from group import verdict
from stores_rig import Bucket, Fleet, until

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


def leader():
    return next((it["leader"] for it in group.status().get("shards", []) if it["id"]["shard"] == 0), None)


second.hook = hold_reads
reader = until(leader, 60, "a leader")
command = sp.Popen(group.command("archive", "set", second.url), stdin=sp.DEVNULL, stderr=sp.PIPE, text=True)
assert is_reading.wait(120)
group.kill(reader)
may_read.set()
until(lambda: leader() not in (None, reader), 60, "another leader")
group.start(reader)
said = command.communicate(timeout=240)[1].strip()
verdict(command.returncode != 0, f"`archive set` ends with {command.returncode}: {said}")
