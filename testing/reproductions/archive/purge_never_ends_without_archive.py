"""Once a lost store's history has been given up and the archive turned off, no purge of that shard ever
ends, and the write-ahead logs keep every erased report. The given-up segments still count as archived, and
only a running archive can mark them purged. With the argument `control` the archive is left on."""

import glob
import os
import sys
import time

from erasure_rig import advice, await_archiving, files_with, lake_of, secrets, send, until
from group import verdict
from history_rig import enroll, new_group

group = new_group()
enroll(group, "van"), enroll(group, "leaver")
old = send(group, "van", secrets(20))
lake = lake_of(group)
await_archiving(group, old)
for path in glob.glob(f"{lake}/group-*/shard-0/*.parquet"):
    os.remove(path)
until(lambda: "Missing from the archive" in advice(group), 30, "the loss to be noticed")
time.sleep(8)
group.must("unsafe-recover", "--history", "--yes")
lake_of(group, "1day")
if "control" not in sys.argv:
    done = group.run("archive", "off")
    print("archive off:", done.returncode, (done.stdout + done.stderr).strip())

sent = send(group, "leaver", secrets(20))
done = group.run("erase", "leaver", "--now", "--yes", timeout=60)
left = files_with(sent, *map(group.data, group.servers))
print("erase --now:", done.returncode, "\nstatus:", advice(group))
verdict(
    bool(left),
    f"`erase --now` had a minute, with all five servers up; files that have the erased reports: {left}",
)
