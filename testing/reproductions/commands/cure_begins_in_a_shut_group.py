"""`restore --in-place` is interrupted, so the group is shut and needs it again. `rekey --fresh` must ask first, since
afterwards the restore refuses every backup.

recover: the same goes for that command."""

import glob
import subprocess as sp
import sys

from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet, wait_for

restores_in_place()

group = Fleet([1] * 5).found().with_archive()
group.take_cold_copy()
group.await_backups()
group.return_to_cold_copy()
restore = sp.Popen(group.command("restore", "--in-place", "--yes"))
wait_for("the roll call", lambda: glob.glob(f"{group.lake}/group-*/roll-call"))
restore.kill(), restore.wait()
assert restore.returncode == -9
group.run_from(group.dir, *(sys.argv[1:] or ["rekey", "--fresh"]), input="")
done = group.run_from(group.dir, "restore", "--in-place", "--yes")
verdict(done.returncode != 0, f"the repeated restore exited {done.returncode}")
