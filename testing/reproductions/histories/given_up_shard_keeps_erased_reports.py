"""A shard loses all five replicas while the store has an object with reports that its backup does not count. It is
given up, and a van is then erased with --now. Neither the feed nor the store may keep that van's reports.

With no argument the store is left as if the servers had died between an upload and the next backup.
With `no-backup` the shard has none.
With `control` the backup has caught up."""

import base64
import glob
import json
import os
import sys
import time
from contextlib import suppress
from pathlib import Path

from erasure_rig import erase_now, files_with, query, secrets, send, told, until
from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 10).found().with_archive()
group.enroll("van", "s1")
objects = lambda: set(glob.glob(f"{group.lake}/group-*/shard-0/*.parquet"))
sent = send(group, "van", secrets(5))
group.await_archived()
backups = lambda: glob.glob(f"{group.lake}/group-*/backups/0/*")
earlier = {}
if "no-backup" not in sys.argv:
    while not earlier:
        with suppress(FileNotFoundError):  # It was replaced meanwhile.
            earlier = {path: Path(path).read_bytes() for path in backups()}
    before, late = objects(), send(group, "van", secrets(20))
    sent += late
    until(lambda: objects() - before and files_with(late[-1:], group.lake), 60, "an upload")
    group.await_archived()
group.power_off(*(lost := group.holders(0)))
if "control" not in sys.argv:
    for path in backups():
        os.remove(path)
    for path, content in earlier.items():
        Path(path).write_bytes(content)
group.must("unsafe-recover", *lost, "--yes", timeout=200)
time.sleep(20)


def in_feed():
    done = group.run("feed", "--skip-lost", timeout=40)
    if done.returncode:
        print("feed:", done.stderr)
    return sum(base64.b64decode(json.loads(it)["payload"]) in sent for it in done.stdout.splitlines())


print("before: the feed has", in_feed(), "of", len(sent), "and the store", files_with(sent, group.lake))
done = erase_now(group, "van", timeout=100)
print("erase:", done.returncode, done.stdout, done.stderr)
fed, stored = in_feed(), files_with(sent, group.lake)
print("query:", told(query(group, "van")))
again = erase_now(group, "van", timeout=60)
print("again:", again.returncode, again.stdout, again.stderr, in_feed(), files_with(sent, group.lake))
group.show("at the end")
verdict(
    done.returncode or fed or stored,
    f"after `erase --now` the feed gives {fed} of its reports, and the store has {stored}",
)
