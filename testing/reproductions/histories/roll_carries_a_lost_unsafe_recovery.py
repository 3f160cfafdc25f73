"""After a cold copy, three servers are added and three of the first five are given up in an unsafe recovery. The group
goes back to the copies, and takes those three back. Server 6 then starts on the disk that it had. It is told nothing, and
runs on. The authority's folder still lists it. A command with the root key must not carry the lost
history's unsafe recovery from it into the restored group.

roll, recover or rekey: that command. control: server 6 stays off."""

import glob
import shutil
import sys

from erasure_rig import until
from group import verdict
from previous_release import restores_in_place
from reader import Reader
from restore_rig import Fleet, wait_for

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
    try:
        return Reader(group, server).get("directory")[1].get("layout", {})
    except OSError:
        return {}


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

if "control" not in sys.argv:
    group.start(6)
    wait_for("server 6", lambda: layout_at(6) or group.servers[6].poll())
if "recover" in sys.argv:
    command = ("recover", "--yes")
elif "rekey" in sys.argv:
    command = ("rekey", "--fresh")
else:
    command = ("root", "roll", f"{group.dir}/successor/root-1.key")
said = group.run_from(group.dir, *command, timeout=60)
if "recover" in sys.argv:
    if "another history than the group's is running on server 6" not in said.stderr:
        verdict(True, "the recovery did not name server 6")
    group.power_off(6)
    said = group.run_from(group.dir, "recover", 6, 7, 8, "--yes", timeout=90)
if said.returncode:
    verdict(True, "the command failed")
is_served = group.report("van", ["later"], patience=40)
after = layout_at(1).get("unsafe_recoveries")
group.show("at the end")
print("the van's reports:", group.query("van"))
verdict(
    after != before or not is_served,
    f"the unsafe recoveries were {before}, and are {after}; a report was acknowledged: {is_served}",
)
