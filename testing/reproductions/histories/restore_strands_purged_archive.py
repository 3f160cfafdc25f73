"""After `restore --in-place`, every archived report of a shard is unreadable, if the lost history purged a
vehicle that had no reports in the copy. The purge gave every object a new name, and the restore begins no
purge that would find them. With the argument `control`, the erased vehicle has one report in the copy, and
all is well."""

import sys

from erasure_rig import (
    advice,
    await_archiving,
    lake_of,
    query,
    restored,
    secrets,
    send,
    take_cold_copy,
    told,
    until,
)
from group import verdict
from history_rig import enroll, new_group, one_van_a_part
from previous_release import restores_in_place

restores_in_place()

group = new_group()
vans = one_van_a_part(group)
enroll(group, "late")
sent = {van: send(group, van, secrets(20)) for van in vans}
if "control" in sys.argv:
    send(group, "late", secrets(1))
lake = lake_of(group)
await_archiving(group, sum(sent.values(), []))
take_cold_copy(group)

send(group, "late", secrets(1))
group.must("erase", "late", "--now", "--yes")
restored(group)

unreadable = lambda: [van for van in vans if query(group, van) != sent[van]]
until(lambda: not unreadable(), 45)
print("query:", told(query(group, vans[0])), "\nstatus:", advice(group))
lost = unreadable()
verdict(
    bool(lost),
    f"{len(lost)} of 3 vehicles that nobody erased cannot read reports that were archived before the copy",
)
