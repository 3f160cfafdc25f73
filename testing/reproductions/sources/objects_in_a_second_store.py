"""The store has lost some objects, and garbled another. A copy of the store that has them all is given as a second
`--from`. The new group must have every report.

Control: the store has lost nothing."""

import glob
import os
import shutil
import sys

from group import noise, verdict
from sources_rig import CONTROL, Group

group = Group([1] * 5).found().with_archive("1s")
group.enroll("van")
group.report("van", sent := noise(50, 100)) or sys.exit("set-up failed: no ack")
group.await_archived()
group.stop()
copy = shutil.copytree(group.lake, f"{group.root}/copy-of-the-lake")
group.start(1, 2, 3, 4, 5)
group.await_health()
group.await_backups()
group.stop()
*lost, garbled = sorted(glob.glob(f"{group.lake}/group-*/shard-0/*.parquet"), key=os.path.getsize)
if not CONTROL:
    for path in lost:
        os.remove(path)
    with open(garbled, "r+b") as file:
        file.seek(100)
        file.write(b"rotten")
if "store lacks" in group.must_restore("--from", group.lake, "--from", copy, disks=[]).stderr:
    verdict(True, "the restore goes without objects that one of its sources has")
left, error = group.query("van", "--skip-lost")
error and sys.exit(f"set-up failed: {error}")
verdict(left != sent, f"the restored group has {len(left)} of 50 reports that one of its sources has")
