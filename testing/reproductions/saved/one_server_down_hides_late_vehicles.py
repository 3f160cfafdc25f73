"""one_server_down_hides_late_vehicles.py [control]. A shard has some 350 segments. One vehicle was
enrolled lately, and another has been laid up since the first. Then ONE server stops: first one that holds
only parity, and later the holder of their part. Can their few reports be read? Parts of the real size get
there in about 170 segments, which is 18 days of a typical shard. `control` has a third as many segments,
so that the blocks with their indexes fit in the 64 MiB cache. Making the segments takes 13 minutes."""

import os
import subprocess as sp
import sys
import time

from group import noise, verdict
from history_rig import enroll, new_group, pieces

BLOCK = 128 << 10
wanted_bytes = (24 if "control" in sys.argv else 70) << 20
group = new_group(flush_bytes=8 << 10)
part = 2  # The leader holds part 0.
in_part = (name for name in (f"van{n}" for n in range(199)) if enroll(group, name) == part)
busy, late, parked = next(in_part), next(in_part), next(in_part)
assert group.send(parked, range(5), 1)
group.must("compact")
holder, parity = (
    next(s for s in range(1, 6) if pieces(group, s)[0].endswith(end))
    for end in (f"-{part}.parquet", "-4.parity")
)
began = time.monotonic()


def index_bytes():
    """To pass over a segment, a search reads its first block and its last."""
    sizes = [os.path.getsize(path) for path in pieces(group, holder)]
    return sum(BLOCK + size % BLOCK for size in sizes if size > 2 * BLOCK)


def drive(seconds):
    sender = sp.Popen(
        group.command("send", busy, "--to", group.addresses(1)[0]),
        stdin=sp.PIPE,
        stdout=sp.DEVNULL,
        stderr=sp.DEVNULL,
        text=True,
    )
    for _ in range(seconds):
        for _ in range(32):
            (
                sender.stdin.write("".join(f"{line}\n" for line in noise(12))),
                sender.stdin.flush(),
                time.sleep(0.024),
            )
        time.sleep(0.2)  # A compaction begins only between flushes.
    sender.communicate()


def query(*args):
    began, done = time.monotonic(), group.run("query", *args, "--server", 1, timeout=60)
    print(
        f"  query {args}: exit {done.returncode}, {len(done.stdout.splitlines())} reports, {time.monotonic() - began:.1f} s",
        done.stderr.strip(),
        flush=True,
    )
    return done.returncode == 0 and len(done.stdout.splitlines()) >= 10


while index_bytes() < wanted_bytes:
    drive(20)
    group.must("compact", timeout=400)
    print(
        f"{len(pieces(group, holder))} segments, {index_bytes() >> 20} MiB of blocks to search, {time.monotonic() - began:.0f} s",
        flush=True,
    )
for report in range(10):
    assert group.send(late, [report], 1)
    drive(1)
assert group.send(parked, range(5, 10), 1)
group.must("compact", timeout=400)

unread = []
for server, what in (parity, "parity"), (holder, "their part"):
    group.await_health()
    print("with all five up, and server", group.status()["shards"][0]["leader"], "leading:")
    assert query(late) and query(parked)
    group.kill(server)
    time.sleep(5)
    assert group.send(late, ["more"], 1) and group.send(parked, ["more"], 1)
    drive(1), time.sleep(2)
    print(f"with server {server} down, which holds {what}:")
    query(busy, "--last", 10)
    unread += [
        f"{name} without server {server}" for name in (late, parked) if not any(query(name) for _ in range(4))
    ]
    status = group.status()
    print(status["condition"], status["claims"], *status["advice"], sep="\n  ")
    group.start(server)
verdict(
    unread,
    f"with one server of five down, the vehicles whose dozen reports could not be read in four tries: {unread or None}",
)
