"""A shard archives some reports, saves more, and loses all five replicas. Its backup is gone too. Once it has been
given up, `feed` and `export` must stop at the lost reports. With `control` the backup is there."""

import glob
import os
import sys
import time

from erasure_rig import query, secrets, send, told
from group import is_refused, verdict
from history_rig import one_van_a_part
from restore_rig import Fleet

group = Fleet([1] * 10).found().with_archive()
vans = one_van_a_part(group)
group.must("archive", "pause")
group.with_archive("1day")
for van in vans:
    send(group, van, secrets(5))
group.must("compact")
group.with_archive().await_archived()
group.with_archive("1day")
for van in vans:
    send(group, van, secrets(20))
group.power_off(*range(1, 6))
for path in [] if "control" in sys.argv else glob.glob(f"{group.lake}/group-*/backups/0/*"):
    os.remove(path)
group.must("unsafe-recover", *range(1, 6), "--yes", timeout=200)
time.sleep(30)
feed = group.run("feed", "--shards", 0, timeout=40)
print("query:", told(query(group, vans[0])))
print("lost:", group.show("at the end")["shards"][0]["history"]["lost"])
verdict(
    not is_refused(feed, "abandoned"),
    f"`feed` exits {feed.returncode} with {len(feed.stdout.splitlines())} of 75 acknowledged reports: {feed.stderr[:300]}",
)
