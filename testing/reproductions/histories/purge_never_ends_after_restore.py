"""After `restore --in-place` from a copy that is older than a move of a replica, no purge of that shard
ever ends, and erased reports stay in the archive. The store still records the lost history's generation,
so each sweep takes its own group for revived former voters. With the argument `control`, no replica moves
after the copy."""

import glob
import os
import sys

from erasure_rig import (
    advice,
    await_archiving,
    files_with,
    lake_of,
    restored,
    secrets,
    send,
    take_cold_copy,
    until,
)
from group import verdict
from history_rig import enroll, new_group
from previous_release import restores_in_place

restores_in_place()

group = new_group(sites=[2, 1, 1, 1, 1])
enroll(group, "van")
sent = send(group, "van", secrets(20))
lake = lake_of(group)
await_archiving(group, sent)
take_cold_copy(group)

generations = lambda: sorted(os.listdir(it) for it in glob.glob(f"{lake}/group-*/generations/0"))
before = generations()
if "control" not in sys.argv:
    holder = max(it for it in group.servers if os.path.isdir(f"{group.data(it)}/shards/0") and it <= 2)
    group.must("drain", holder)
    until(lambda: generations() != before, 60, "the move to be recorded in the store")
print("generations of shard 0 in the store:", before, "->", generations())
restored(group)
group.await_health()

done = group.run("erase", "van", "--now", "--yes", timeout=60)
left = files_with(sent, lake)
print(
    "erase --now:",
    done.returncode,
    done.stdout.strip(),
    done.stderr.strip()[-200:],
    "\nstatus:",
    advice(group),
)
verdict(
    bool(left),
    f"`erase --now` had a minute, with a sound store and no table; objects that have the erased reports: {list(left)}",
)
