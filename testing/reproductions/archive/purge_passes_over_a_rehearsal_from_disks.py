"""A group with no archive is restored from its disks twice, into one store: first as a rehearsal, and then for real. The
operator forgets to delete the rehearsal's folder, which the guides say that purges wait for. A restore with `--to` leaves no
note in `copies/`, so `erase --now` exits 0 while that folder, in the group's own store, has every erased report.

With --control, the rehearsal's folder is deleted."""

import glob
import os
import shutil
import sys

from erasure_rig import files_with, secrets, send
from group import verdict
from sources_rig import CONTROL, Group, say

group = Group([1] * 5).found()
group.enroll("van")
sent = send(group, "van", secrets(20))
group.stop()
os.mkdir(lake := f"{group.root}/new-lake")
sources = "--old-dir", group.dir, "--disk", *map(group.data, range(1, 6)), "--to", lake
group.run_from(f"{group.root}/rehearsal", "restore", *sources, "--rehearse", "--yes").check_returncode()
[rehearsals] = glob.glob(f"{lake}/group-*")
CONTROL and shutil.rmtree(rehearsals)
group.must_restore("--revoked", "/dev/null")
shutil.rmtree(group.former)
group.must("declare-wiped", 1, 2, 3, 4, 5)
done = say(group, "erase", "van", "--yes", "--now", timeout=60)
if done.returncode and os.path.basename(rehearsals) not in done.stderr + str(group.status()):
    sys.exit("set-up failed: the erasure failed for another reason")
left = files_with(sent, lake)
verdict(
    done.returncode == 0 and left,
    f"`erase --now` exited {done.returncode}, and its store has {sum(left.values())} of the 20 reports",
)
