"""A group with no archive goes back to its cold copy twice, the second time with the copy of the authority's folder
that was made with it. The operator's clock is an hour `ahead` for the first restore, or `behind` for the second.
If the command refuses, the operator sets the clock and runs it again. Server 5 then boots on its disk of the lost
history. It must stop, and the restored servers must go on."""

import os
import shutil
import sys

from erasure_rig import until
from group import verdict
from previous_release import restores_in_place
from reader import Reader
from restore_rig import Fleet

restores_in_place(times=0)

RESTORE = ("restore", "--in-place", "--yes", "--revoked", os.devnull)

group = Fleet([1] * 5, shim=True).found()
group.enroll("van")
assert group.report("van", ["copied"], patience=60)
group.take_cold_copy()
kept = group.copy_folder("kept")


def has_read_its_clock(server):
    try:
        status, body = Reader(group, server).get("server")
    except OSError:
        return False
    return status == 200 and body["wall_clock"]


def restore(skew):
    group.return_to_cold_copy()
    until(lambda: all(map(has_read_its_clock, group.servers)), 90, "every server")
    group.dial("clock", skew, "operator")
    os.environ.update(LD_PRELOAD=group.shim, DIALS=f"{group.root}/dialoperator")
    said = group.run_from(group.dir, *RESTORE)
    del os.environ["LD_PRELOAD"]
    if said.returncode:
        assert skew and "this machine's clock says" in said.stderr
        group.must(*RESTORE)
    group.await_health()


def stopped():
    return [it for it, process in sorted(group.servers.items()) if process.poll() is not None]


restore(3600 * ("ahead" in sys.argv))
group.power_off(5)
os.rename(group.data(5), f"{group.root}/lost5")
os.mkdir(group.data(5))
shutil.rmtree(f"{group.dir}/authority")
shutil.copytree(f"{kept}/authority", f"{group.dir}/authority")
restore(-3600 * ("behind" in sys.argv))
group.migrate()

group.power_off(5)
shutil.rmtree(group.data(5))
os.rename(f"{group.root}/lost5", group.data(5))
group.start(5)
if until(stopped, 60) != [5]:
    verdict(True, f"servers {stopped()} have stopped")
group.enroll("new")
if not group.report("new", ["restored"], patience=60) or stopped() != [5]:
    verdict(True, f"servers {stopped()} have stopped, or no report is acknowledged")

verdict(False, "only the server on the lost history's disk has stopped")
