"""An unsafe recovery salvages a segment as far as its tails go. The group is then restored from the store. `left-behind/` must
have no report that the new group has."""

import time

from erasure_rig import abandon, query, secrets, send, until
from group import need, verdict, wait_for
from left_behind import payloads_named_by
from restore_rig import Fleet, Restored
from sources_rig import mount, unmount
from tails_rig import await_tails, with_quick_tails

group = with_quick_tails(Fleet([2] * 5)).found().with_archive("1day")
group.enroll("van")
reports = send(group, "van", secrets(10))
await_tails(group)
time.sleep(3)
unmount(group.lake)
send(group, "van", secrets(3))
group.must("compact")
time.sleep(8)
holders = group.holders(0)
group.kill(*holders[3:])
for it in holders[:3]:
    group.servers[it].kill()
mount(group.lake)
abandon(group, holders[:3], holders[3:])
until(lambda: query(group, "van", "--skip-lost")[:10] == reports, 60, "the salvage")
time.sleep(20)
group.lose_every_disk()
new = Restored(group)
written = payloads_named_by(new.said)
new.await_health = lambda: wait_for("a leader", lambda: not new.run("vehicles").returncode)
kept = query(new.found(), "van", "--skip-lost")
need(isinstance(kept, list) and kept[:10] == reports, kept)
both = [it for it in written if it in kept]
verdict(
    both,
    f"the restore wrote out {len(written)} reports that the new group 'lacks', and it has {len(both)} of them",
)
