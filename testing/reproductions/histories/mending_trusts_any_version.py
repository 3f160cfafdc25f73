"""The store has another version of a missing object, which lacks reports that nobody erased. The shard makes
the object again from that, and says that it is healthy, though those reports can no longer be read.

Here a restore from an earlier copy leaves that version, as in repeated_erasure_goes_by_numbers.py, and the
group then goes to a later copy that lists the object."""

from erasure_rig import (
    await_archiving,
    await_backups,
    files_with,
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
from history_rig import enroll, new_group

group = new_group()
part = enroll(group, "van")
other = next(name for name in (f"other{n}" for n in range(99)) if enroll(group, name) == part)
lake = lake_of(group, "1day")
send(group, "van", secrets(10))
take_cold_copy(group, "first")
group.must("erase", "van", "--yes")
late, others = send(group, "van", secrets(20)), send(group, other, secrets(5))
lake_of(group)
await_archiving(group, late + others)
await_backups(lake)
take_cold_copy(group, "second")

restored(group, "first")
until(lambda: not files_with(late, lake), 120, "the purge")
restored(group, "second")
is_mended = until(lambda: query(group, other) == others, 120)
answer = query(group, "van")
verdict(is_mended and answer != late, f"a query of the van's 20 reports gives: {told(answer)}")
