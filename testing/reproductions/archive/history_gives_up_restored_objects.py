"""`unsafe-recover --history` gives up archived reports that have been put back, and that queries are
reading.

Two objects go missing from the store. As docs/archive.md says to, the operator puts back the one that a
backup has, and gives up the other. The command goes by the leader's last sweep, which may be five minutes
old. With the argument `control`, a sweep is forced first."""

import glob
import os
import sys
import time

from erasure_rig import await_archiving, count_in, files_with, lake_of, query, secrets, send, told, until
from group import verdict
from history_rig import new_group, one_van_a_part

group = new_group()
vans = one_van_a_part(group)
sent = [send(group, van, secrets(20)) for van in vans]
lake = lake_of(group)
await_archiving(group, sum(sent, []))

paths = glob.glob(f"{lake}/group-*/shard-0/*.parquet")
with_reports_of = lambda nth: [it for it in paths if count_in(open(it, "rb").read(), sent[nth])]
backup, gone = {it: open(it, "rb").read() for it in with_reports_of(0)}, with_reports_of(1)
for path in [*backup, *gone]:
    os.remove(path)
# The default age. Any change of settings brings a sweep.
group.must("archive", "set", lake, "--after", "1day")
gaps = lambda: sum(it.startswith("No server has") for it in group.status().get("advice", []))
until(lambda: gaps() >= 2, 60, "status to name both")
time.sleep(8)

for path, body in backup.items():
    open(path, "wb").write(body)
time.sleep(30)
if "control" in sys.argv:
    group.must("archive", "set", lake, "--after", "2days")
    until(lambda: gaps() < 2, 60, "a sweep")
before = query(group, vans[0])
print("30 s after its object was put back:", told(before))

done = group.run("unsafe-recover", "--history", "--yes", timeout=60)
print("unsafe-recover --history:", done.returncode, (done.stdout + done.stderr).strip()[:600])
group.must("archive", "set", lake, "--after", "1s")
time.sleep(12)
after = query(group, vans[0])
print("status:", group.status().get("condition"))

# A purge for some other vehicle then deletes the bytes.
if after != sent[0]:
    print("erase of another vehicle:", group.run("erase", vans[2], "--now", "--yes", timeout=60).returncode)
    print("objects that still have the reports:", files_with(sent[0], lake))
verdict(
    after != sent[0],
    f"a query of the vehicle whose object was put back gave {told(before)}, and now gives: {told(after)}",
)
