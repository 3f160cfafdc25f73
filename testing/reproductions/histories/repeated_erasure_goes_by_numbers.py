"""A van is erased at 10 reports, and saves 20 more, which are archived. The group goes back to a copy from
before the erasure, and repeats it. That purges the 20 too, which nobody erased, from the objects that the
lost history left."""

from erasure_rig import (
    await_archiving,
    await_backups,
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

group = new_group()
enroll(group, "van")
lake = lake_of(group, "1day")
send(group, "van", secrets(10))
take_cold_copy(group)
group.must("erase", "van", "--yes")
late = send(group, "van", secrets(20))
lake_of(group)
await_archiving(group, late)
await_backups(lake)

restored(group)
count = lambda: sum(bool(files_with([it], lake)) for it in late)
until(lambda: count() < len(late), 90)
kept = count()
verdict(kept < len(late), f"of {len(late)} reports that were saved after the erasure, the store has {kept}")
