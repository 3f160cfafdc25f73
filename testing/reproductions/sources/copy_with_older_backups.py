"""Bug 1340. `restore --from STORE --from COPY` takes the copy for the new group's store if the last shard has not been backed
up since the copy was made. It then goes back to the copy's older backup of any shard that has changed its objects, unasked.
Archived reports are lost, and a revoked van is served.

With --erase, `erase --now` changes the objects, and the erased reports come back. With --control the copy is given first."""

import sys
import time

from group import copy_live_store, need, noise, verdict
from restore_rig import wait_for
from sources_rig import CONTROL, Group, is_acknowledged, tracker

group = Group([1] * 5).found().with_archive()
group.enroll("van"), group.enroll("stolen")
stolen = tracker(group, "stolen")
need(group.report("van", sent := noise(30)) and group.report("stolen", noise(5)), "acks")
group.await_archived()
if "--erase" in sys.argv:
    group.with_archive("1day")
    time.sleep(12)  # A leader rests for at most 10 s between backups.
    copy = copy_live_store(group.lake, f"{group.root}/copy")
    group.must("erase", "stolen", "--now", "--yes")
else:
    # An idle shard's backups are now a minute apart. By default that is an hour.
    group.with_archive("60s")
    time.sleep(15)
    seen, before = group.backups()[4], group.status()["archive"]["bytes"]
    need(group.report("van", later := noise(30)), "acks")
    sent += later
    group.must("compact")
    wait_for("a backup of the last shard", lambda: group.backups()[4] - seen)
    copy = copy_live_store(group.lake, f"{group.root}/copy")
    wait_for("archiving", lambda: group.status()["archive"]["bytes"] > before + 20000, 200)
group.must("revoke", "stolen")

stores = [copy, group.lake] if CONTROL else [group.lake, copy]
group.must_restore("--from", stores[0], "--from", stores[1], disks=[])
print(group.must("archive"))
reports = group.query("van", "--skip-lost")[0]
erased = group.query("stolen", "--skip-lost")[0] if "--erase" in sys.argv else []
is_served = is_acknowledged(group, stolen)
verdict(
    reports != sent or erased or is_served,
    f"{len(reports)} of {len(sent)} archived reports and {len(erased)} erased ones are back, and the revoked van is "
    + ("served" if is_served else "refused"),
)
