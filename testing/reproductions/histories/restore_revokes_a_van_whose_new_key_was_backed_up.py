"""Bug 1352. A van gets a new tracker while two servers are down, and the backup has its key. The other three are lost, and an
unsafe recovery waits for the store. A restore from the store and the survivors' disks then revokes that van, and says
nothing. Its `VEHICLES AS OF` is later than the replacement, so the guide's step 7 does not have it repeated.

With --control the disks are left out, and the new tracker is served."""

from group import need, verdict
from restore_rig import wait_for
from sources_rig import (
    CONTROL,
    Group,
    begin_unsafe_recovery,
    destroy,
    is_acknowledged,
    mount,
    tracker,
    unmount,
)

group = Group([1] * 5).found().with_archive("1day")
wait_for("the first backups", lambda: len(group.backups()) == 5)
group.enroll("van")
need(group.report("van", ["first"]), "an ack")
old = tracker(group, "van")
group.kill(4, 5)
group.must("enroll", "van", "--replace")
new = tracker(group, "van")
destroy(group, 1, 2, 3)
unmount(group.lake)
group.start(4, 5)
recovery, _ = begin_unsafe_recovery(group, [1, 2, 3])
for site in "s1", "s2", "s3":
    group.add(site)
group.run("status", "--wait", "--timeout", "10s")
recovery.kill()
group.kill(*group.servers)
mount(group.lake)
group.must_restore("--plan", f"{group.root}/plan.toml", disks=[] if CONTROL else None)
served = [is_acknowledged(group, it) for it in (old, new)]
verdict(served != [False, True], f"whether the old and the new tracker are served: {served}")
