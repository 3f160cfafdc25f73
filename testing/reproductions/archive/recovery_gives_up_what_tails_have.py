"""Three of a shard's five servers are lost for good, so the other two cannot decode its history. The store has all of it in
tails, so the unsafe recovery should salvage it, as it would from archived objects."""

from erasure_rig import abandon, files_with, query, secrets, send, until
from group import need, verdict
from restore_rig import Fleet
from tails_rig import await_tails, with_quick_tails

group = with_quick_tails(Fleet([2] * 5, flush_bytes=4000)).found().with_archive("1day")
group.enroll("van")
reports = send(group, "van", secrets(20))
group.must("compact")
await_tails(group)
need(sum(files_with(reports, group.lake).values()) >= len(reports), "the tails lack some")
holders = group.holders(0)
group.kill(*holders[3:])
abandon(group, holders[:3], holders[3:])
is_salvaged = until(lambda: query(group, "van") == reports, 30)
left = query(group, "van", "--skip-lost")
need(isinstance(left, list), left)
verdict(not is_salvaged, f"tails had all {len(reports)} reports, and the group has {len(left)}")
