"""A van is erased at 50 reports. The group goes back to a copy that has 10, and then, since that was the
wrong one, to a later copy that has all 50. The latest backup only says that 10 are erased."""

from erasure_rig import (
    await_backups,
    lake_of,
    query,
    restored,
    return_to_cold_copy,
    secrets,
    send,
    take_cold_copy,
    told,
)
from group import is_refused, verdict
from history_rig import enroll, new_group
from left_behind import payloads_named_by
from previous_release import restores_in_place

restores_in_place()

group = new_group()
enroll(group, "van")
lake = lake_of(group, "8s")
send(group, "van", secrets(10))
take_cold_copy(group, "first")
send(group, "van", secrets(40))
take_cold_copy(group, "second")
group.must("erase", "van", "--yes")
await_backups(lake)

restored(group, "first")
await_backups(lake)
group.must("rekey", "--fresh")
await_backups(lake)
# The last backups of the first history, which alone have the whole erasure, are from before the rekey.
if is_refused(done := return_to_cold_copy(group, "second"), "give --trust-earlier-backups"):
    (done := return_to_cold_copy(group, "second", "--trust-earlier-backups")).check_returncode()
answer, written = query(group, "van"), payloads_named_by(done, group.dir)
verdict(answer or written, f"a query of the erased van gives {told(answer)}, and a file has {told(written)}")
