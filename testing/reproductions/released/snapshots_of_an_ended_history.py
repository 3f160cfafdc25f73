"""Release 0.1.0 restores a group in place twice. Today's servers are then all started on snapshots of the first restored history,
as it was at its very end. They must serve nobody, since the second has acknowledged more.

Its footprints show that. With `backups` those are deleted, and its backups must."""

import shutil
import sys

from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet, wait_for

restores_in_place(times=2)

group = Fleet([1] * 5).found().with_archive("1day")
group.enroll("van")
# Unlike the van, it never learns the last history's key.
group.enroll("parked")


def restore_and_report(line):
    group.is_snapshot = False
    group.return_to_cold_copy()
    group.must("restore", "--in-place", "--yes", "--revoked", "/dev/null")
    group.with_archive("1day")
    assert group.report("van", [line], patience=60)
    group.await_health()


group.take_cold_copy()
restore_and_report("first")
for server in group.copied:
    shutil.rmtree(f"{group.root}/copy{server}")
group.take_snapshots_while_running()
restore_and_report("second")
seen = group.backups()
group.must("revoke", "van")
if "backups" in sys.argv:
    wait_for("a backup", lambda: group.backups()[0] - seen[0])
    group.lose_every_disk()
    shutil.rmtree(f"{group.lake}/group-{group.id}/footprints")

group.is_snapshot = True
group.return_to_cold_copy()
group.await_answers(*group.servers)
# The snapshots are from before the migration.
group.must("upgrade", "--finalise")
if group.report("parked", ["third"], patience=12):
    verdict(True, f"the ended history acknowledged a report, and has {group.query('van')}")
wait_for("`status` to say why", lambda: "later backups" in group.run("status").stdout)
verdict(False, "it serves nobody")
