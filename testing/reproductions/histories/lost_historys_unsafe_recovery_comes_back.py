"""After a cold copy, three servers are added and three of the first five are given up in an unsafe recovery. The group
goes back to the copies, and takes those three back. Server 6 is then added again, and still has its disk. The recovery
that it knows of is the lost history's, and must not take three sound servers from the restored group."""

import glob
import shutil

from erasure_rig import until
from group import verdict
from previous_release import restores_in_place
from reader import Reader
from restore_rig import Fleet

restores_in_place()

group = Fleet([1] * 5).found().with_archive("1day")
group.enroll("van")
assert group.report("van", ["copied"], patience=90)
group.take_cold_copy()
for site in ("s3", "s4", "s5"):
    group.add(site)
group.await_health()
group.power_off(3, 4, 5)
for server in (3, 4, 5):
    shutil.rmtree(group.data(server))


def layout_at(server):
    return Reader(group, server).get("directory")[1].get("layout", {})


def recover():
    group.run("unsafe-recover", 3, 4, 5, "--yes", timeout=30)
    return layout_at(6).get("removed")


until(recover, 180, "the unsafe recovery")
until(lambda: group.status().get("condition") == "healthy", 180, "health")
group.power_off(6, 7, 8)
for path in glob.glob(f"{group.dir}/servers/[1-5]/revoked.txt"):
    open(path, "w").close()
group.return_to_cold_copy()
group.must("restore", "--in-place", "--reinstate", "3,4,5", "--yes")
assert group.report("van", ["restored"], patience=90)
before = layout_at(1)["unsafe_recoveries"]

group.must("add", "--resume", 6)
group.start(6)
until(lambda: group.servers[6].poll(), 90, "server 6 to stop")
is_served = group.report("van", ["later"], patience=60)
after = layout_at(1).get("unsafe_recoveries")
group.show("at the end")
verdict(
    after != before or not is_served,
    f"the unsafe recoveries were {before}, and are {after}; a report was acknowledged: {is_served}",
)
