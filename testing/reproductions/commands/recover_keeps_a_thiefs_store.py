"""A region has no archive, until a thief names a store for it. `recover --archive` is given the only real store,
and `archive set` of that one follows, as the guide says. No report may then be written to the thief's.

With `control`, `recover` has no --archive."""

import glob
import os
import sys
import time

from group import verdict
from stores_rig import Fleet

group = Fleet([1] * 10, regions=["eu"] * 5 + ["us"] * 5).found()
ours, theirs = f"{group.root}/ours", f"{group.root}/theirs"
os.mkdir(ours), os.mkdir(theirs)
group.must("archive", "set", ours, "--region", "eu", "--after", "1s")
group.enroll("van", "s6")
group.must("archive", "set", theirs, "--region", "us")
print(group.must("recover", "--yes", *([] if "control" in sys.argv else ["--archive", f"eu={ours}"])))
print(group.must("archive", "set", ours, "--region", "eu", "--after", "1s"))
assert group.report("van", ["secret"])
group.must("compact")
time.sleep(20)
found = glob.glob(f"{theirs}/group-*/shard-*/*.parquet")
verdict(bool(found), f"objects written to the thief's store after the recovery: {len(found)}")
