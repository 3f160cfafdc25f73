"""The group goes back to a copy from before `archive set`, finishes an erasure with no store, and is given its store
again. That has the lost history's objects, which must be purged too.

With `before`, the van was erased before the disaster, and the restore repeats that. With `after`, it is erased after
the restore, and `erase --now` is repeated once the store is set."""

import sys

from erasure_rig import files_with, secrets, send, until
from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

mode = sys.argv[1]
group = Fleet([1] * 5).found()
group.enroll("van")
send(group, "van", secrets(2))
group.take_cold_copy()
group.with_archive()
reports = send(group, "van", secrets(20))
group.await_archived()
if mode == "before":
    group.must("erase", "van", "--yes")
group.await_backups()

group.return_to_cold_copy()
print(group.must("restore", "--in-place", "--yes", "--from", group.lake))
group.await_health()
is_outstanding = lambda: any(it["history"]["erasures"]["outstanding"] for it in group.status()["shards"])
if mode == "after":
    print(group.must("erase", "van", "--yes", "--now"))
until(lambda: not is_outstanding(), 60, "the purge")
group.with_archive()  # "Repeat any other change since the copy".
if mode == "after":
    print(group.must("erase", "van", "--yes", "--now"))
else:
    until(lambda: not files_with(reports, group.lake), 90)
left = list(files_with(reports, group.lake))
is_finished = bool(until(lambda: not is_outstanding(), 90))
verdict(
    bool(left) or not is_finished, f"no erasure is outstanding: {is_finished}; erased reports are in {left}"
)
