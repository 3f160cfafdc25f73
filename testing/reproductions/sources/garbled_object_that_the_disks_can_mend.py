"""An object rots and keeps its length, but copies of all five disks have its reports. A restore must mend it.

Control: no object rots."""

import glob
import os
import sys
import time

from group import noise, verdict
from rig import flip
from sources_rig import CONTROL, Group

group = Group([1] * 5).found().with_archive("1day")
group.enroll("van")
group.report("van", sent := noise(50)) or sys.exit("set-up failed: no ack")
group.must("compact")
group.take_cold_copy()
group.with_archive("1s").await_archived()
group.stop()
largest = max(glob.glob(f"{group.lake}/group-*/shard-0/*.parquet"), key=os.path.getsize)
CONTROL or flip(largest, os.path.getsize(largest) // 2)
group.await_health = lambda: time.sleep(5)
group.must_restore(disks=[f"{group.root}/copy{it}" for it in range(1, 6)])
left, error = group.query("van")
if error and "damaged" not in error and "--skip-lost" not in error:
    sys.exit(f"set-up failed: {error}")
verdict(left != sent, f"the restored group gives {len(left)} of 50 reports that five sound disks have")
