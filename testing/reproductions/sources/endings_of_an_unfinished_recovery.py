"""Two servers miss a revocation and an erasure, and the other three then lose their disks. `unsafe-recover` cannot
reach the store, so the operator restores instead. That must take both from the backup.

Control: no `unsafe-recover` comes before the restore."""

import sys
import time

from group import verdict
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
for name in "stolen", "private", "other":
    group.enroll(name)
    group.report(name, ["first", "second"]) or sys.exit("set-up failed: no ack")
stolen = tracker(group, "stolen")
group.await_caught_up()
group.kill(4, 5)
group.must("revoke", "stolen")
group.must("erase", "private", "--yes")
print("revoked and erased at", time.strftime("%FT%TZ", time.gmtime()))
destroy(group, 1, 2, 3)
unmount(group.lake)
group.start(4, 5)
group.await_answers(4, 5)
if not CONTROL:
    recovery, log = begin_unsafe_recovery(group, [1, 2, 3])
    time.sleep(15)
    recovery.kill()
    print(open(log).read())
group.kill(4, 5)
mount(group.lake)
group.must_restore("--plan", f"{group.root}/plan.toml")
group.report("other", ["later"]) or sys.exit("set-up failed: the new group does not serve")
acknowledged, (erased, _) = is_acknowledged(group, stolen), group.query("private", "--skip-lost")
verdict(
    acknowledged or erased,
    f"the revoked van is {'acknowledged' if acknowledged else 'refused'}, and a query gives {len(erased)} erased reports",
)
