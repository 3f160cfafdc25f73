"""The group goes back to a cold copy from before its sixth site. `restore --in-place` is interrupted during its roll call,
because the latest disks have turned up. The group starts on those, with nothing lost. Vans that are then enrolled, or given
a new key, must be able to report, in their own site's shard. While the group is down, `enroll` cannot know its key, and
must refuse."""

import glob
import os
import subprocess as sp

from group import BINARY, verdict
from previous_release import restores_in_place
from restore_rig import Fleet, wait_for

restores_in_place(times=0)

group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
assert group.report("van", ["a"])
group.take_cold_copy()
group.count += 1
group.must("add", "--site", "s6", "--location", "6,0", "--listen", ",".join(group.addresses(6)))
group.tune(6), group.start(6)
wait_for("the new site's shard", lambda: group.run("add", "--resume", 6).returncode == 0)
prefix = group.enroll("bike", "s6")[:4]
group.await_health()
group.await_backups()
everyone = list(group.servers)
group.stop()
for server in everyone:
    os.rename(group.data(server), f"{group.data(server)}.latest")
group.return_to_cold_copy()
restore = sp.Popen(group.command("restore", "--in-place", "--yes"))
wait_for("the roll call", lambda: glob.glob(f"{group.lake}/group-*/roll-call"))
restore.kill(), restore.wait()
group.lose_every_disk()
group.binary = BINARY
is_refused = group.run_from(group.dir, "enroll", "truck").returncode != 0
for server in everyone:
    os.rename(f"{group.data(server)}.latest", group.data(server))
group.start(*everyone)
group.migrate()
group.await_health()
assert group.report("van", ["b"])

is_at_home = group.enroll("cab", "s6")[:4] == prefix
group.must("enroll", "van", "--replace")
reports = [group.report(name, ["c"], patience=40) for name in ("cab", "van")]
verdict(
    not (all(reports) and is_at_home and is_refused),
    f"the new van and the replaced one are acknowledged: {reports}; the new one is in its site's shard: {is_at_home}; "
    f"enroll refused without the group: {is_refused}",
)
