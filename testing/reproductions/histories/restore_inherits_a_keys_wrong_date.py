"""After the cold copy, `rekey --fresh` is run with the operator's clock an hour ahead. A restore from that folder would be
dated an hour ahead too, and so outrank a later one from an older folder. It must refuse. On its advice the operator
gives `--trust-clock`, and uses the same folder for the second restore. Server 5 then boots on its disk of the lost
history. It must stop, and the restored servers must go on."""

import os
import shutil

from erasure_rig import until
from group import verdict
from restore_rig import Fleet

RESTORE = ("restore", "--in-place", "--yes", "--revoked", os.devnull)

group = Fleet([1] * 5, shim=True).found()
group.enroll("van")
assert group.report("van", ["copied"], patience=60)
group.take_cold_copy()
kept = group.copy_folder("kept")

group.dial("clock", 3600, "operator")
os.environ.update(LD_PRELOAD=group.shim, DIALS=f"{group.root}/dialoperator")
group.must("rekey", "--fresh")
del os.environ["LD_PRELOAD"]


def restore():
    """Returns whether the command gave its advice."""
    group.return_to_cold_copy()
    said = group.run_from(group.dir, *RESTORE)
    if said.returncode:
        assert "one of the group's keys is dated" in said.stderr
        group.must(*RESTORE, "--trust-clock")
    group.await_health()
    return bool(said.returncode)


def stopped():
    return [it for it, process in sorted(group.servers.items()) if process.poll() is not None]


was_advised = restore()
group.power_off(5)
os.rename(group.data(5), f"{group.root}/lost5")
os.mkdir(group.data(5))
if not was_advised:
    shutil.rmtree(f"{group.dir}/authority")
    shutil.copytree(f"{kept}/authority", f"{group.dir}/authority")
restore()

group.power_off(5)
shutil.rmtree(group.data(5))
os.rename(f"{group.root}/lost5", group.data(5))
group.start(5)
if until(stopped, 60) != [5]:
    verdict(True, f"servers {stopped()} have stopped")
group.enroll("new")
is_served = group.report("new", ["restored"], patience=60)
verdict(not is_served or stopped() != [5], f"acknowledged: {is_served}; servers {stopped()} have stopped")
