"""A store that gives each request 6 Mbit/s takes every upload, and the local copies are deleted. But no
query of large reports is ever answered, while `status` says that history can be read, and no purge ever
ends.

An upload needs 2.2 Mbit/s. A query reads a row group of 4,104 reports, here 3 MB, within 2 s. A purge
reads 2 MiB within the same 2 s, whatever the reports' size. Nothing is kept of a read that times out. With
`control` the store gives 40 Mbit/s."""

import sys
import time

from group import noise, verdict
from stores_rig import Bucket, Fleet

store, group = Bucket(), Fleet().found().unmetered()
store.bytes_per_s = 5_000_000 if "control" in sys.argv else 750_000
group.enroll("van"), group.enroll("private")
sent = noise(6000)
assert group.report("private", noise(5)) and group.report("van", sent)
group.must("compact")
group.must("archive", "set", store.url, "--after", "1s")
group.await_archived()
group.must("archive", "set", store.url, "--after", "1day")
print("objects:", [len(store.objects[it]) for it in store.names("/shard-0/")])
group.await_health()
for _ in range(2):
    reports, error = group.query("van")
    print("query:", len(reports), error or "")
time.sleep(10)
condition = group.show("after the queries").get("condition")

done = group.run("erase", "private", "--now", "--yes", timeout=60)
group.show(f"erase --now: {done.returncode}")
verdict(
    reports != sent or done.returncode != 0,
    f"a query gives {len(reports)} of {len(sent)} reports, with status {condition}; the purge "
    + ("has not ended in a minute" if done.returncode else "has ended"),
)
