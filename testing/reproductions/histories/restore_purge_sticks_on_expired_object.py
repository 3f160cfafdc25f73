"""With retention on, the purge that `restore --in-place` begins finds none of the objects that the lost
history replaced.

The lost history lets its oldest segment expire, and purges a vehicle that has reports in the copy. After
the restore every object is missing, so the purge takes the oldest first. That one has no successor, and is
tried for ever. All later history stays unreadable until the oldest expires again, which takes as long as
the lost history ran. Here the age is then raised, to stand for a copy that is weeks old. `status` advises
`unsafe-recover --history`, which would give all of it up. With the argument `control` nothing expires."""

import sys
import time

from erasure_rig import (
    advice,
    await_archiving,
    files_with,
    lake_of,
    objects_in,
    query,
    restored,
    secrets,
    send,
    take_cold_copy,
    told,
    until,
)
from group import verdict
from history_rig import new_group, one_van_a_part
from previous_release import restores_in_place

restores_in_place()

group = new_group()
van, leaver, early = one_van_a_part(group)
lake = lake_of(group)
group.must("retain", "1day" if "control" in sys.argv else "45s", "--yes")
oldest, began = send(group, early, secrets(20)), time.time()
await_archiving(group, oldest)
first = set(objects_in(lake))
time.sleep(max(0, began + 27 - time.time()))
sent, gone = send(group, van, secrets(20)), send(group, leaver, secrets(5))
await_archiving(group, oldest + sent + gone)
take_cold_copy(group)

if "control" not in sys.argv:
    until(lambda: not first & set(objects_in(lake)), 60, "the oldest objects to expire")
group.must("retain", "1day")
group.must("erase", leaver, "--now", "--yes")
restored(group)
group.must("retain", "1day", "--yes")

until(lambda: query(group, van) == sent, 45)
answer, kept = query(group, van), sum(files_with(sent, lake).values())
print("query:", told(answer), "\nstatus:", advice(group))
verdict(
    answer != sent,
    f"a van whose reports were neither erased nor expired gets: {told(answer)[:50]}; the store has {kept} of its 20",
)
