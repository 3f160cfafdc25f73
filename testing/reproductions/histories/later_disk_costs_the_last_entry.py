"""Bug 603. Snapshots are taken of all five running servers, a second after each shard's last report was acknowledged. The group
runs on, compacts, has a blackout and is lost. The snapshots are restored together with the one later disk that is left, which
must cost no report.

control: that disk is left out."""

import sys
import time

from erasure_rig import query, secrets, send
from group import verdict
from restore_rig import Fleet


def lose_and_restore():
    group = Fleet([1] * 5).found().with_archive(after="1day")
    vans = [f"van{it}" for it in range(1, 6)]
    for site, van in enumerate(vans, 1):
        group.enroll(van, f"s{site}")
    time.sleep(3)
    copied = {van: send(group, van, secrets(5)) + send(group, van, secrets(1)) for van in vans}
    time.sleep(1)
    group.take_snapshots_while_running()
    for van in vans:
        send(group, van, secrets(5))
    group.must("compact")
    group.await_health()
    group.power_off(*group.copied)
    group.start(*group.copied)
    group.await_health()
    disks = [f"{group.root}/copy{it}" for it in group.copied]
    group.must_restore(disks=disks + [group.data(5)] * ("control" not in sys.argv))
    short = [van for van in vans if query(group, van, "--skip-lost")[:6] != copied[van]]
    group.close()
    return short


# It does not show in every run.
short = next(filter(None, (lose_and_restore() for _ in range(1 if "control" in sys.argv else 8))), [])
verdict(short, f"the vans that lack a report which every snapshot has are {short}")
