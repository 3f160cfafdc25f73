"""Bug 1347. A reader is revoked from an admin's machine while two servers are down, and every backup has that. The other three
are then lost, and the root is replaced before the backups have been read. The shards pass over the earlier root's record, so the
reader is served again, and the next backups forget it.

With --control, the root is replaced after the recovery has ended."""

import os
import shutil
import time

from group import need, verdict
from restore_rig import wait_for
from sources_rig import CONTROL, Group, begin_unsafe_recovery, destroy, say

group = Group([1] * 5).found().with_archive("1day")
group.enroll("van")
need(group.report("van", ["private"]), "an ack")
group.must("credential", "issue", "reader", "leaver", "--out", reader := f"{group.root}/leaver")
os.mkdir(elsewhere := f"{group.root}/admins-machine")
shutil.copy(f"{group.dir}/revocations.json", elsewhere)
group.kill(4, 5)
admin = "--credentials", f"{group.dir}/admin", "--api", group.addresses(1)[2]
group.run_from(elsewhere, "credential", "revoke", "leaver", *admin).check_returncode()
destroy(group, 1, 2, 3)
group.start(4, 5)
time.sleep(5)
roll = "root", "roll", f"{group.dir}/successor/root-1.key", "--yes"
if not CONTROL:
    say(group, *roll, "--without", "1,2,3", timeout=20)  # It waits for the shards.
recovery, log = begin_unsafe_recovery(group, [1, 2, 3])
for site in "s1", "s2", "s3":
    group.add(site)
wait_for("repair", lambda: recovery.poll() is not None, 300)
print(open(log).read())
say(group, *roll).check_returncode()
group.await_health()
say(group, "credential", "list")
done = say(group, "query", "van", "--credentials", reader)
verdict(done.returncode == 0, f"the revoked reader's query exits {done.returncode}")
