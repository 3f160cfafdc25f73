"""Bug 1651. A restore ends in the middle of an upload, and is repeated with earlier disks. `erase --now` must not exit 0 while
that upload has the reports. Its files are given the names that a kill would leave, since that moment is too short to hit."""

import glob
import os
import shutil

from erasure_rig import files_with, secrets, send
from group import need, verdict
from sources_rig import Group, say

group = Group([1] * 5, flush_bytes=4096).found().with_archive("1day")
group.enroll("van")
sent = send(group, "van", secrets(10))
group.take_cold_copy()
for _ in range(14):
    sent += send(group, "van", secrets(10))
group.stop()
old = group.id
os.mkdir(note := f"{group.lake}/group-{old}/restored")  # So that one write fails.
need(group.restore().returncode, "the first run did not fail")
os.rmdir(note)
for path in need([it for it in glob.glob(f"{group.lake}/*/shard-0/*.parquet") if old not in it], "no upload"):
    os.rename(path, f"{path}#1")
group.must_restore(disks=[f"{group.root}/copy{it}" for it in range(1, 6)])
shutil.rmtree(f"{group.lake}/group-{old}")
group.must("declare-wiped", 1, 2, 3, 4, 5)
need(say(group, "erase", "van", "--yes", "--now", timeout=200).returncode == 0, "the erasure failed")
left = files_with(sent, group.lake)
verdict(left, f"after `erase --now`, the group's own folder has {sum(left.values())} of 150 reports")
