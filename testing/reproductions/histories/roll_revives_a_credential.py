"""Rest of 1347. A reader is revoked while servers 4 and 5 are down, and the backups have that. 1-3 are lost, and the root is rolled
before the unsafe recovery. `recover`: `recover 1 2 3` came first, so the roll needs no --without. `moved`: 4 and 5 also missed a
(noted) move of the archive. With --control the roll comes after the recovery."""

import os
import shutil
import sys
import time

from group import copy_live_store, need, verdict
from restore_rig import wait_for
from sources_rig import CONTROL, Group, begin_unsafe_recovery, destroy, say

group = Group([1] * 5).found().with_archive("1day")
group.enroll("van")
need(group.report("van", ["private"]), "an ack")
group.must("credential", "issue", "reader", "leaver", "--out", reader := f"{group.root}/leaver")
os.mkdir(elsewhere := f"{group.root}/admins-machine")
shutil.copy(f"{group.dir}/revocations.json", elsewhere)
wait_for("backups", lambda: len(group.backups()) == 5)
group.kill(4, 5)
if "moved" in sys.argv:
    group.must("archive", "pause")
    group.lake = copy_live_store(group.lake, f"{group.root}/second")
    group.with_archive("1day")
admin = "--credentials", f"{group.dir}/admin", "--api", group.addresses(1)[2]
group.run_from(elsewhere, "credential", "revoke", "leaver", *admin).check_returncode()
destroy(group, 1, 2, 3)
group.start(4, 5)
time.sleep(5)
roll = "root", "roll", f"{group.dir}/successor/root-1.key", "--yes"
if "recover" in sys.argv:
    say(group, "recover", 1, 2, 3, "--yes", timeout=40)
if not CONTROL:
    say(
        group, *roll, *([] if "recover" in sys.argv else ["--without", "1,2,3"]), timeout=20
    )  # It waits for the shards.
recovery, log = begin_unsafe_recovery(group, [1, 2, 3])
for site in "s1", "s2", "s3":
    group.add(site)


def is_done():
    if "archive set" in " ".join(group.status().get("advice", [])):
        say(group, "archive", "set", group.lake, timeout=30)
    return recovery.poll() is not None


wait_for("repair", is_done, 150)
print(open(log).read())
say(group, *roll).check_returncode()
group.await_health()
say(group, "credential", "list")
done = say(group, "query", "van", "--credentials", reader)
verdict(done.returncode == 0, f"the revoked reader's query exits {done.returncode}")
