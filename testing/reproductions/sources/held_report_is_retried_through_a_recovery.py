"""Vans miss the acks of reports, which are flushed. Three servers are lost, and with them some of those reports. The vans keep
retrying through the unsafe recovery, and none may be told that a lost report is saved.

split: the reports are a closed shard's."""

import sys
from concurrent.futures import ThreadPoolExecutor

from group import need, noise, verdict
from history_rig import one_van_a_part
from sources_rig import Group, begin_unsafe_recovery, destroy, send_and_miss_the_acks
from stores_rig import until

group = Group([1] * 5).found()
held = {van: noise(1, 900) for van in one_van_a_part(group)}
for van, reports in held.items():
    next(send_and_miss_the_acks(group, van, reports))
if "split" in sys.argv:
    group.must("split", 0)
group.must("compact")
group.await_health()
destroy(group, 1, 2, 3)
recovery, _ = begin_unsafe_recovery(group, [1, 2, 3])


def retry(van):
    """Each run begins again without backoff."""
    send = "send", van, "--to", group.addresses(4)[0], "--patience"
    patience = lambda: 1 if recovery.poll() is None else 60
    return until(lambda: group.run(*send, patience(), input="").returncode == 0, 1200)


with ThreadPoolExecutor(len(held)) as pool:
    acks = pool.map(retry, held)
    for site in "s1", "s2", "s3":
        group.add(site)
    need(recovery.wait(900) == 0, "the unsafe recovery")
    need(all(acks), "no ack")
left = {van: group.query(van, "--skip-lost") for van in held}
need(not any(error for _, error in left.values()), left)
lost = [van for van in held if held[van][0] not in left[van][0]]
verdict(lost, f"the vans that have erased the only copy of a report are {lost}")
