"""After `restore --in-place`, all archived history from before a split is unreadable, for every vehicle,
although each erased vehicle has reports in the copy. The restore begins one purge for each open shard, for
one of its erased vehicles. If that one first reported after the split, the purge passes over the parent,
whose objects the lost history has replaced. With the argument `control`, only the older vehicle is erased."""

import re
import sys
import time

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
from history_rig import new_group
from previous_release import restores_in_place

restores_in_place()

group = new_group()
ids = {
    f"van{n}": int(
        re.search(r"\b[0-9a-f]{16}\b", group.must("enroll", f"van{n}", "--home", "s1")).group(), 16
    )
    for n in range(12)
}
van, older, newer = sorted((name for name in ids if ids[name] % 2 == 0), key=ids.get)[:3]
sent = send(group, van, secrets(20))
others = send(group, older, secrets(5))
group.must("split", 0)
others += send(group, newer, secrets(5))
lake_of(group)
await_archiving(group, sent + others)
take_cold_copy(group)

if "control" not in sys.argv:
    group.must("erase", newer, "--yes")
group.must("erase", older, "--now", "--yes")
time.sleep(3)
restored(group)

until(lambda: query(group, van) == sent, 45)
answer = query(group, van)
print("query:", told(answer), "\nstatus:", advice(group)[:700])
verdict(
    answer != sent,
    f"a van that nobody erased asks for 20 reports from before the split, and gets: {told(answer)[:60]}",
)
