"""known_copy_still_counts.py [record|control]. Servers 1, 2 and 3 alone have saved the latest reports.
After a power cut 1 and 2 are empty. limits.md says of both cases below that nothing can tell. In both the
server has the evidence, and counts as a voter all the same, so the group goes on, gives a short answer,
and says that it is healthy.

default Server 3 is put back from a `cp -a` of its data directory. It logs that this is a copy. record
Server 3's last write and the newer copy of its record each have a flipped bit. No power cut can tear both,
since the record is written only once the log has been synced. control Server 3 is empty too. The shard
stops, and says so."""

import glob
import os
import shutil
import subprocess as sp
import sys
import time

from erasure_rig import until
from group import noise, verdict
from rig import Rig, end_of_log, flip

mode = (sys.argv[1:] or ["copy"])[0]
group = Rig([1] * 5).found()
group.must("enroll", "van", "--home", "s1")
assert group.send("van", noise(100, 50), via=1)
with group.paused(3):
    sp.run(["cp", "-a", group.data(3), f"{group.root}/backup"], check=True)
time.sleep(3)
group.power_off(4, 5)
time.sleep(8)
time.sleep(3.5 - time.time() % 3)  # Between two probes, so that the report is in the last write.
assert group.send("van", ["the last"], via=1)
group.power_off(1, 2, 3)

for server in (1, 2) if mode == "record" else (1, 2, 3):
    shutil.rmtree(group.data(server))
if mode == "copy":
    sp.run(["cp", "-a", f"{group.root}/backup", group.data(3)], check=True)
elif mode == "record":
    flip(max(glob.glob(f"{group.data(3)}/log/synced.?"), key=lambda it: os.stat(it).st_mtime_ns), 20)
    flip(*end_of_log(group.data(3)))
group.start(1, 2, 3, 4, 5)
time.sleep(25)
sp.run(
    ["grep", "-o", r"the data directory is a copy\|the log is unreadable from", f"{group.root}/server3.log"]
)
count, condition = group.count_reports("van", via=4), group.show("after the power cut").get("condition")
if count is None:
    until(lambda: group.status().get("condition") == "stalled", 90, "status to explain the failed query")
verdict(
    count is not None and count < 101,
    f"a query gave {count} of 101 acknowledged reports, and status said {condition}",
)
