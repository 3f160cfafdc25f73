"""Every server loses power while light voters rest, with some history compacted, some only flushed, and some in the log.
The guide says that any three disks have it all, so a restore from one full voter's and both light ones must."""

import glob
import os

from group import verdict, wait_for
from resting import Busy, line

g = Busy([1] * 5, 1 << 18, "light")
pieces = lambda: len(glob.glob(f"{g.data(3)}/shards/0/*.parquet"))
wait_for("two flushes", lambda: pieces() >= 6, 300)
g.must("compact", timeout=300)
compacted = pieces()
wait_for("another flush", lambda: pieces() >= compacted + 3, 300)
g.await_rest()
saved = g.await_count("busy", 1)
g.power_off(*g.servers)
g.sender.kill()
g.must_restore("--revoked", os.devnull, disks=[g.data(it) for it in (3, 4, 5)])
lines = g.must("query", "busy").splitlines()
is_whole = len(lines) >= saved and lines == [line(seq) for seq in range(len(lines))]
verdict(not is_whole, f"{len(lines)} reports came back, and at least {saved} had been saved")
