"""A purge deletes archived objects that no shard lists, which are the last copies of other vehicles'
acknowledged reports.

Two voters are away while reports are taken and archived, and the other three are then lost. After
`unsafe-recover` no shard lists those objects. They are spared as last copies, until somebody erases any
vehicle of that shard: here, one that was enrolled afterwards."""

import time

from erasure_rig import (
    abandon,
    await_archiving,
    erase_now,
    files_with,
    lake_of,
    query,
    secrets,
    send,
    told,
    voters_of,
)
from group import verdict
from history_rig import enroll, new_group, one_van_a_part, pieces

group = new_group(sites=[2, 2, 2, 1, 1])
vans = one_van_a_part(group)
sent = {van: send(group, van, secrets(20)) for van in vans}
group.must("compact")
voters = voters_of(group)
survivors = [it for it in voters if any(name.endswith(".parity") for name in pieces(group, it))]
lost = [it for it in voters if it not in survivors]
lake = lake_of(group, "1day")
group.kill(*survivors)
beyond_the_cut = [send(group, van, secrets(20), via=lost[0]) for van in vans]
lake_of(group)
everything = sum([*sent.values(), *beyond_the_cut], [])
await_archiving(group, everything)
abandon(group, lost, survivors, without_backups_in=lake)

in_store = lambda: sum(bool(files_with([it], lake)) for it in everything)
time.sleep(12)
print("query:", told(query(group, vans[0])), "; reports in the store:", before := in_store())
enroll(group, "newcomer")
send(group, "newcomer", secrets(1), via=survivors[0])
done = erase_now(group, "newcomer", timeout=60)
print("erase --now:", done.returncode, done.stdout.strip()[:140])
anywhere = sum(files_with(everything, lake, *map(group.data, group.servers)).values())
verdict(
    in_store() < len(everything),
    f"the store had {before} reports of vehicles that nobody erased, and now has {in_store()}; anywhere: {anywhere}",
)
