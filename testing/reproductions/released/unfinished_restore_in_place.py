"""The command of 0.1.0 cannot restore today's servers in place, and must change nothing. On that release's own servers it is then
interrupted. Today's cures must ask before they change that group. Today's servers must refuse those disks, and name a way on that gives back every report."""

import glob
import subprocess as sp

from group import is_refused, verdict
from previous_release import restores_in_place
from restore_rig import Fleet, wait_for

restores_in_place()

group = Fleet([1] * 5).found().with_archive("1day")
group.enroll("van")
assert group.report("van", ["copied"], patience=60)
command = group.command("restore", "--in-place", "--yes", "--revoked", "/dev/null")
refused = sp.run(command, capture_output=True, text=True, timeout=120)
print(refused.stdout, refused.stderr)
assert refused.returncode and "would make the directory invalid" in refused.stderr
assert group.report("van", ["still"], patience=60)

shards = [it["id"]["shard"] for it in group.status()["shards"]]
wait_for("each shard's first backup", lambda: all(map(group.backups().get, shards)))
group.take_cold_copy()
group.return_to_cold_copy()
group.install(group.restorer)
restore = sp.Popen(command)
wait_for("the roll call", lambda: glob.glob(f"{group.lake}/group-*/roll-call"))
restore.kill(), restore.wait()
for cure in ["rekey", "--fresh"], ["recover"]:
    if not is_refused(group.run(*cure, input=""), "has shut the group"):
        verdict(True, f"{cure} asked nothing")
group.stop()
group.installed = {}
for server in group.copied:
    done = sp.run(group.server_command(server), capture_output=True, text=True, timeout=60)
    assert done.returncode and "restore --disk" in done.stderr, done
group.must_restore()
assert group.report("van", ["later"], patience=60)
left = group.query("van")
verdict(left != (["copied", "still", "later"], 0), f"the van has {left}")
