"""The disks are of two ages. The older have a van's reports as pieces, the later list them as archived, and the store is lost.
With `object`, only its objects are lost. Some source has each report, so the restore must keep them all.
With `part`, the older disks end within a segment, and only the van's object of that is lost. So are just the reports after that end."""

import glob
import os
import shutil
import sys

from erasure_rig import query, secrets, send, told
from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5, flush_bytes=16384).found().with_archive(after="1day")
OBJECTS = f"{group.lake}/group-*/shard-*/*.parquet"


def objects_with(report):
    return [it for it in glob.glob(OBJECTS) if report in open(it, "rb").read()]


group.enroll("van")
reports = send(group, "van", secrets(60))
group.must("compact")
if "part" in sys.argv:
    reports += send(group, "van", secrets(3))
    group.take_snapshots_while_running()
    send(group, "van", gone := secrets(3))
    group.with_archive("1s").await_archived()
    lost = objects_with(gone[0])
    reports += send(group, "van", secrets(4))
    group.await_archived()
else:
    group.take_cold_copy()
    group.with_archive("1s").await_archived()
    lost = glob.glob(OBJECTS)
group.with_archive("1day")
reports += send(group, "van", secrets(5))
group.stop()
if sys.argv[1:]:
    options = []
    for it in lost:
        os.remove(it)
else:
    os.mkdir(to := f"{group.root}/to")
    options = ["--store-is-lost", "--to", to, "--revoked", os.devnull]
    shutil.rmtree(group.lake)
disks = [f"{group.root}/{age}{server}" for server in range(1, 6) for age in ("copy", "data")]
group.must_restore(*options, disks=disks)
left = query(group, "van", "--skip-lost")
verdict(left != reports, f"of {len(reports)} reports the van has {told(left)}")
