"""The disks are of two ages. The older have a van's reports as pieces, the later list them as archived, and the store is lost.
With `object`, only its objects are lost. Some source has each report, so the restore must keep them all."""

import glob
import os
import shutil
import sys

from erasure_rig import query, secrets, send, told
from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5, flush_bytes=16384).found().with_archive(after="1day")
group.enroll("van")
reports = send(group, "van", secrets(60))
group.must("compact")
group.take_cold_copy()
group.with_archive("1s").await_archived()
group.with_archive("1day")
reports += send(group, "van", secrets(5))
group.stop()
if "object" in sys.argv:
    options = []
    for it in glob.glob(f"{group.lake}/group-*/shard-*/*.parquet"):
        os.remove(it)
else:
    os.mkdir(to := f"{group.root}/to")
    options = ["--store-is-lost", "--to", to, "--revoked", os.devnull]
    shutil.rmtree(group.lake)
disks = [f"{group.root}/{age}{server}" for server in range(1, 6) for age in ("copy", "data")]
group.must_restore(*options, disks=disks)
left = query(group, "van", "--skip-lost")
verdict(left != reports, f"of 65 reports the van has {told(left)}")
