"""A van is erased at 10 reports, and saves 20 more, which are archived. The group goes back to a copy from
before the erasure, and repeats it. That must not purge the 20, which nobody erased, from the objects that the
lost history left. A new erasure must, though it has the same number.

With `split`, the shard splits after the copy. With `more`, the copy has only 5 of the 10."""

import sys

from erasure_rig import (
    await_archiving,
    await_backups,
    files_with,
    lake_of,
    restored,
    secrets,
    send,
    take_cold_copy,
)
from group import verdict
from history_rig import enroll, new_group
from previous_release import restores_in_place

restores_in_place()

group = new_group()
enroll(group, "van")
enroll(group, "other")
lake = lake_of(group, "1day")
send(group, "other", secrets(1))
early = send(group, "van", secrets(5 if "more" in sys.argv else 10))
take_cold_copy(group)
if "split" in sys.argv:
    group.must("split", 0)
early += send(group, "van", secrets(10 - len(early)))
if "more" in sys.argv:
    lake_of(group)
    await_archiving(group, early)
group.must("erase", "van", "--yes")
late = send(group, "van", secrets(20))
lake_of(group)
await_archiving(group, late + early * ("more" in sys.argv))
await_backups(lake)
count = lambda reports: sum(bool(files_with([it], lake)) for it in reports)
assert count(late) == len(late)

restored(group)
# A shard finishes its erasures in order, so this waits for the van's too.
group.must("erase", "other", "--yes", "--now", timeout=180)
kept, left = count(late), count(early)
group.must("erase", "van", "--yes", "--now", timeout=180)
verdict(
    (kept, left, count(late)) != (len(late), 0, 0),
    f"the store has {left} erased reports, and {kept} of the {len(late)} that were saved after the erasure, "
    f"of which a new erasure leaves {count(late)}",
)
