"""A second restore erases and purges acknowledged reports that nobody erased.

A shard splits after a cold copy, and a van is erased at 100 reports. The group goes back to the copy,
where the van has 10, and the van saves 50 new ones. The backups of the lost history's children stay in the
store for ever. So a restore from a later copy, which has all 50, finds "erased below 100" there. With the
argument `control` there is no split."""

import sys
import time

from erasure_rig import advice, files_with, lake_of, query, restored, secrets, send, take_cold_copy, told
from group import verdict
from history_rig import enroll, new_group
from previous_release import restores_in_place

restores_in_place()

group = new_group()
enroll(group, "van")
lake = lake_of(group, "1day")
send(group, "van", secrets(10))
take_cold_copy(group, "first")

if "control" not in sys.argv:
    group.must("split", 0)
send(group, "van", secrets(90))
group.must("erase", "van", "--yes")
time.sleep(5)
restored(group, "first")
group.await_health()

new = send(group, "van", secrets(50))
assert query(group, "van") == new, told(query(group, "van"))
time.sleep(3)
take_cold_copy(group, "second")
restored(group, "second")
time.sleep(20)
answer = query(group, "van")
print(
    "query:",
    told(answer),
    "; files that have any:",
    len(files_with(new, lake, *map(group.data, group.servers))),
)
print("status:", advice(group))
verdict(
    answer != new,
    f"of 50 reports that were saved after the only erasure, and are in the copy, a query gives: {told(answer)}",
)
