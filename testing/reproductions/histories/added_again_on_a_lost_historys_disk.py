"""Server 6 is added after a cold copy, and takes the place of server 1. After `restore --in-place` it is added again,
as the guide says, but it still has its disk. It must stop, keep that disk, say what to do, and harm no shard.

copied: that disk has been copied file by file. no-directory: it has lost its directory."""

import glob
import os
import shutil
import sys

from erasure_rig import until
from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

group = Fleet([1] * 5).found().with_archive("1day")
vans = [f"van{site}" for site in range(1, 6)]
for van in vans:
    group.enroll(van, f"s{van[-1]}")


def each_sends(line):
    return all(group.report(van, [line], patience=60) for van in vans)


assert each_sends("copied")
group.take_cold_copy()
group.add("s1")
group.await_health()
group.must("remove", 1, "--yes")
group.kill(1)
group.copied.remove(1)
assert each_sends("lost")
group.power_off(6)
group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")
assert each_sends("restored")

if "copied" in sys.argv:
    shutil.copytree(shutil.move(group.data(6), f"{group.root}/original"), group.data(6))
if "no-directory" in sys.argv:
    os.remove(f"{group.data(6)}/directory")
group.must("add", "--resume", 6)
for _ in range(2):  # A service manager would start it again.
    group.start(6)
    if not until(lambda: group.servers[6].poll(), 60):
        verdict(
            True, f"server 6 runs on the lost history's disk, and status says {group.status().get('advice')}"
        )
    group.kill(6)
said = open(f"{group.root}/server6.log").read().splitlines()[-1]
if "aside" not in said:
    verdict(True, f"server 6 stopped, but said {said!r}")
is_kept = glob.glob(f"{group.data(6)}/log/*.raftlog")
is_served = each_sends("later")

os.rename(group.data(6), f"{group.root}/aside")
group.start(6)
group.await_health()
answers = [group.query(van)[0] for van in vans]
is_right = all(it == ["copied", "restored", "later"] for it in answers)
verdict(
    not ("aside" in said and is_kept and is_served and is_right), f"it said {said!r}; queries give {answers}"
)
