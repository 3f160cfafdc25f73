"""Reports arrive and expire all the time. A plain `export`, which has no cursor and asks for the oldest
that is kept, must not fail with "expired unread". With --control nothing expires."""

import threading
import time

import pyarrow.parquet

from group import Group, noise, verdict
from sources_rig import CONTROL

g = Group([1] * 5, flush_bytes=200_000).found()
g.must("quota", "--reports-per-s", 10**6, "--bytes-per-s", 10**9, "--backlog", 10**6)
g.must("enroll", "van")
if not CONTROL:
    g.must("retain", "8s", "--yes")
ends, errors, runs = time.monotonic() + 50, [], 0


def load():
    while time.monotonic() < ends:
        g.send("van", noise(500), 1), time.sleep(0.3)


(loader := threading.Thread(target=load)).start()
while time.monotonic() < ends:
    done, runs = g.run("export", f"{g.root}/all.parquet"), runs + 1
    errors += [done.stderr.strip()] * ("expired unread" in done.stderr)
    if not done.returncode:
        seqs = pyarrow.parquet.read_table(f"{g.root}/all.parquet")["seq"].to_pylist()
        errors += ["repeats or disorder"] * (seqs != sorted(set(seqs)))
    time.sleep(0.1)
loader.join()
verdict(errors, f"{len(errors)} of {runs} exports failed: {errors[:1]}")
