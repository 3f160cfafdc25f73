"""Bug 603. Snapshots are taken of all five running servers, as soon as the last report is acknowledged. The group
runs on, compacts, has a blackout and is lost. The snapshots are restored together with the one later disk that is left, which
must cost no report.

control: that disk is left out, so the later source is the store's backup.
two: only two snapshots are given, which cannot show by themselves that their last entry was committed."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from erasure_rig import files_with, query, secrets, send
from group import verdict
from restore_rig import Fleet, wait_for


def lose_and_restore():
    group = Fleet([1] * 5).found().with_archive(after="1day")
    vans = [f"van{it}" for it in range(1, 6)]
    for site, van in enumerate(vans, 1):
        group.enroll(van, f"s{site}")
    time.sleep(3)
    copied = {van: send(group, van, secrets(5)) for van in vans}
    # All at once, so that no later entry is likely to save any shard's commit index.
    with ThreadPoolExecutor(len(vans)) as pool:
        for van, last in zip(vans, pool.map(lambda van: send(group, van, secrets(1)), vans), strict=True):
            copied[van] += last
    if "two" in sys.argv:
        # An ack needs only three servers, which may have been the others.
        two = group.data(1), group.data(2)
        wait_for("the last reports", lambda: all(files_with(it[-1:], *two) for it in copied.values()))
    group.take_snapshots_while_running()
    for van in vans:
        send(group, van, secrets(5))
    group.must("compact")
    group.await_health()
    group.power_off(*group.copied)
    group.start(*group.copied)
    group.await_health()
    disks = [f"{group.root}/copy{it}" for it in group.copied[: 2 if "two" in sys.argv else 5]]
    group.must_restore(disks=disks + [group.data(5)] * ("control" not in sys.argv))
    short = [van for van in vans if query(group, van, "--skip-lost")[: len(copied[van])] != copied[van]]
    group.close()
    return short


short = lose_and_restore()
verdict(short, f"the vans that lack a report which every snapshot has are {short}")
