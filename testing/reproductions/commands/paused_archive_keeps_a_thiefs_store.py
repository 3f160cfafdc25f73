"""A region has no archive, until a thief names a store for it. Three servers of the other region are lost, so
`recover` pauses the archive, without --archive. After the unsafe recovery, `archive set` is given the only real
store. No report may then be written to the thief's.

With `control`, `recover` is given the real store as --archive."""

import glob
import os
import sys

from group import verdict
from stores_rig import Fleet, until

group = Fleet([1] * 13, regions=["eu"] * 8 + ["us"] * 5).found()
ours, theirs = f"{group.root}/ours", f"{group.root}/theirs"
os.mkdir(ours), os.mkdir(theirs)
group.must("archive", "set", ours, "--region", "eu", "--after", "1s")
group.enroll("van", "s9")
group.must("archive", "set", theirs, "--region", "us")
lost = (1, 2, 3)
group.power_off(*lost)
done = group.run("recover", *lost, "--yes", *(["--archive", f"eu={ours}"] if "control" in sys.argv else []))
print(done.stdout, done.stderr, flush=True)
assert "unsafe-recover" in done.stderr
print(group.must("unsafe-recover", *lost, "--yes", "--trust-earlier-backups"), flush=True)
print(group.must("archive", "set", ours, "--region", "eu", "--after", "1s"), flush=True)


def stolen():
    return glob.glob(f"{theirs}/group-*/shard-*/*.parquet")


assert not stolen()
assert group.report("van", ["secret"], patience=90)
group.must("compact")
found = until(stolen, 60)
if not found and "control" not in sys.argv:
    assert "paused for region us" in group.must("archive")
    # The way on for a region that does have a store of its own.
    os.mkdir(real := f"{group.root}/real")
    group.must("archive", "set", real, "--region", "us", "--yes")
    assert until(lambda: glob.glob(f"{real}/group-*/shard-*/*.parquet"), 90)
    found = stolen()
verdict(bool(found), f"objects written to the thief's store after the recovery: {len(found)}")
