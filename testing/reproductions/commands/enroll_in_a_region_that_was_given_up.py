"""A region loses all its servers and gets five new ones in the same sites, so that all its shards are given up.
`enroll` there should make a vehicle that works, or refuse before it uses up the name.
With `control`, the region is first given a new site, which has a sound shard."""

import os
import sys

from group import verdict
from restore_rig import wait_for
from stores_rig import Fleet

group = Fleet([1] * 13, regions=["eu"] * 8 + ["us"] * 5).found()
lost = range(9, 14)
group.power_off(*lost)
command = ["unsafe-recover", *lost, "--server", 1]


def recover():
    wait_for("all to agree", lambda: "--yes" in group.run(*command).stderr)
    group.must(*command, "--yes")


recover()
for site in lost:
    group.add(f"s{site}")
recover()
group.await_health()
if "control" in sys.argv:
    group.count += 1
    listen = ",".join(group.addresses(group.count))
    group.must("add", "--site", "s14", "--location", "14,0", "--region", "us", "--listen", listen)
    group.tune(group.count), group.start(group.count)
    group.must("add", "--resume", group.count)

done = group.run("enroll", "van", "--home", "s9")
print(done.stdout, done.stderr)
is_written = os.path.exists(f"{group.dir}/vehicles/van/credentials.json")
verdict(
    bool(done.returncode) and is_written,
    f"`enroll` exits {done.returncode}, and has written credentials: {is_written}",
)
