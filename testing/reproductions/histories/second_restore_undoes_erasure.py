"""A van is erased at 50 reports. The group goes back to a copy that has 10, and then, since that was the
wrong one, to a later copy that has all 50. The latest backup only says that 10 are erased."""

from erasure_rig import await_backups, lake_of, query, restored, secrets, send, take_cold_copy, told
from group import verdict
from history_rig import enroll, new_group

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
restored(group, "second")
answer = query(group, "van")
verdict(answer != [], f"a query of the erased van gives {told(answer)}")
