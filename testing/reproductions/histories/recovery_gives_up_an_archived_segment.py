"""Two voters are away while a segment is archived, and the other three are then lost. `unsafe-recover` gives
the segment up, though the store has all of it. The objects are kept, but no query reads them.
With the argument `no-backup`, no backup says that they were uploaded."""

import sys

from erasure_rig import (
    abandon,
    await_archiving,
    await_backups,
    files_with,
    lake_of,
    query,
    secrets,
    send,
    told,
    until,
    voters_of,
)
from group import verdict
from history_rig import new_group, one_van_a_part, pieces

group = new_group(sites=[2, 2, 2, 1, 1])
vans = one_van_a_part(group)
sent = {van: send(group, van, secrets(20)) for van in vans}
group.must("compact")
voters = voters_of(group)
survivors = [it for it in voters if any(name.endswith(".parity") for name in pieces(group, it))]
lost = [it for it in voters if it not in survivors]
lake = lake_of(group, "1day")
group.kill(*survivors)
lake_of(group)
everything = sum(sent.values(), [])
await_archiving(group, everything)
await_backups(lake)
abandon(group, lost, survivors, without_backups_in="no-backup" in sys.argv and lake)

is_readable = until(lambda: query(group, vans[0]) == sent[vans[0]], 60 if "no-backup" in sys.argv else 20)
in_store = sum(files_with(everything, lake).values())
verdict(
    not is_readable, f"the store has {in_store} reports, and a query gives: {told(query(group, vans[0]))}"
)
