"""Release 0.1.0 has restored a group in place. Today's server 3 is then started on the lost history's disk. It must stop, whichever of
the files that show its history are missing. Its present disk must join without those same files."""

import os
import shutil

from erasure_rig import until
from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

group = Fleet([1] * 5).found()
group.enroll("van")
assert group.report("van", ["copied"], patience=60)
group.take_cold_copy()
assert group.report("van", ["lost"], patience=60)
group.power_off(3)
shutil.move(group.data(3), lost := f"{group.root}/lost")
group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes", "--revoked", "/dev/null")
assert group.report("van", ["restored"], patience=60)
group.power_off(3)
shutil.copytree(group.data(3), present := f"{group.root}/present")


def boot_on(disk, without):
    shutil.rmtree(group.data(3))
    shutil.copytree(disk, group.data(3), ignore=lambda folder, _: without if folder == disk else [])
    assert all(os.path.exists(f"{disk}/{it}") for it in without)
    group.start(3)


for without in [], ["directory"], ["origin"], ["directory", "log"]:
    boot_on(lost, without)
    if not until(lambda: group.servers[3].poll(), 60):
        verdict(True, f"it runs on the lost disk without {without}")
    assert "aside" in open(f"{group.root}/server3.log").read().splitlines()[-1]
    group.power_off(3)
for without in ["directory"], ["directory", "log"]:
    boot_on(present, without)
    group.await_health()
    assert group.report("van", without[-1:], patience=60)
    group.power_off(3)
left = group.query("van")
verdict(left != (["copied", "restored", "directory", "log"], 0), f"the van has {left}")
