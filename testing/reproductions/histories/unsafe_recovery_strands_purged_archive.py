"""After an unsafe recovery, ALL of a shard's archived history is unreadable, for every vehicle, although
the store has it.

Two voters are away while one van is erased with `--now`. The purge of the archive does not wait for them:
it gives every object a new name, and the sweep deletes the old ones. The other three are then lost. The
two survivors' manifest names only deleted objects, `unsafe-recover` does not look at the backup, and
`status` advises giving the history up. With the argument `control` nobody is erased."""

import subprocess as sp
import sys
import time

from erasure_rig import (
    abandon,
    advice,
    await_archiving,
    files_with,
    lake_of,
    objects_in,
    query,
    secrets,
    send,
    told,
    until,
    voters_of,
)
from group import verdict
from history_rig import enroll, new_group, one_van_a_part

group = new_group(sites=[2, 2, 2, 1, 1])
vans = one_van_a_part(group)
enroll(group, "leaver")
sent = {van: send(group, van, secrets(20)) for van in vans + ["leaver"]}
lake = lake_of(group)
await_archiving(group, sum(sent.values(), []))
time.sleep(2)

voters, old = voters_of(group), set(objects_in(lake))
lost, survivors = voters[:3], voters[3:]
group.kill(*survivors)
if "control" not in sys.argv:
    erase = sp.Popen(group.command("erase", "leaver", "--now", "--yes"), stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    until(lambda: not old & set(objects_in(lake)), 40)
    erase.kill(), erase.wait()
print(
    "old objects left:", len(old & set(objects_in(lake))), "of", len(old), "; in all:", len(objects_in(lake))
)
abandon(group, lost, survivors)

unreadable = lambda: [van for van in vans if query(group, van) != sent[van]]
until(lambda: not unreadable(), 40)
print("query:", told(query(group, vans[0])), "\nstatus:", advice(group))
bad, kept = unreadable(), sum(files_with(sum((sent[van] for van in vans), []), lake).values())
verdict(
    bool(bad),
    f"{len(bad)} of 3 vehicles that nobody erased cannot read their archived reports; the store has {kept} of those 60",
)
