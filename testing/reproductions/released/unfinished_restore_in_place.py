"""Release 0.1.0 is interrupted as it restores a group in place. Today's servers must refuse those disks, and name a way on
that gives back every report."""

import glob
import subprocess as sp

from group import BINARY, verdict
from previous_release import restores_in_place
from restore_rig import Fleet, wait_for

restores_in_place(times=0)

group = Fleet([1] * 5).found().with_archive("1day")
group.enroll("van")
assert group.report("van", ["copied"], patience=60)

shards = [it["id"]["shard"] for it in group.status()["shards"]]
wait_for("each shard's first backup", lambda: all(map(group.backups().get, shards)))
group.take_cold_copy()
group.return_to_cold_copy()
restore = sp.Popen(group.command("restore", "--in-place", "--yes", "--revoked", "/dev/null"))
wait_for("the roll call", lambda: glob.glob(f"{group.lake}/group-*/roll-call"))
restore.kill(), restore.wait()
group.stop()
group.binary = BINARY
for server in group.copied:
    done = sp.run(group.server_command(server), capture_output=True, text=True, timeout=60)
    assert done.returncode and "restore --disk" in done.stderr, done
group.must_restore()
assert group.report("van", ["later"], patience=60)
left = group.query("van")
verdict(left != (["copied", "later"], 0), f"the van has {left}")
