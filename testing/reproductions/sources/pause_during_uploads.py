"""The operator pauses the archive while a shard is uploading segments, and the disks are lost during the pause. A restore
from the archive must have all that was archived.

Control: the pause comes after the uploads, and their backup."""

import glob
import sys
import time

from group import noise, verdict
from sources_rig import CONTROL, Group

group = Group([1] * 5, flush_bytes=4096).found()
group.must("quota", "--reports-per-s", 10**6, "--bytes-per-s", 10**9)
group.enroll("van")
for _ in range(8):
    for _ in range(18):
        group.report("van", noise(5)) or sys.exit("set-up failed: no ack")
    group.must("compact")
group.with_archive("1s")
if CONTROL:
    group.await_archived()
deadline = time.monotonic() + 60
while len(glob.glob(f"{group.lake}/group-*/shard-0/*.parquet")) < 10:
    time.monotonic() < deadline or sys.exit("set-up failed: too few uploads")
    time.sleep(0.005)
group.must("archive", "pause")
time.sleep(20)
archived = group.status()["archive"]["bytes"]
group.must_restore(disks=[])
restored = group.status()["archive"]["bytes"]
verdict(
    restored < archived,
    f"20 s into the pause the group had archived {archived} bytes, and a restore gives back {restored}",
)
