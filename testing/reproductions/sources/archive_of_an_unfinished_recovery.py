"""Two servers are down while a shard is archived, and the other three then lose their disks. `unsafe-recover` waits
for more servers, so the operator restores instead. That must keep the objects that only the backup names.

Control: no `unsafe-recover` comes before the restore."""

import sys
import time

from group import noise, pieces_in, verdict
from history_rig import one_van_a_part
from restore_rig import wait_for
from sources_rig import CONTROL, Group, begin_unsafe_recovery, destroy

group = Group([1] * 5).found().with_archive("20s")
sent = {name: noise(50, 100) for name in one_van_a_part(group)}
for name, lines in sent.items():
    group.report(name, lines) or sys.exit("set-up failed: no ack")
group.must("compact")
group.kill(4, 5)
wait_for("archiving", lambda: not any(pieces_in(f"{group.data(it)}/shards/*") for it in group.servers))
group.await_backups()
destroy(group, 1, 2, 3)
group.start(4, 5)
group.await_answers(4, 5)
if not CONTROL:
    recovery, log = begin_unsafe_recovery(group, [1, 2, 3])
    time.sleep(20)
    recovery.kill()
    print(open(log).read())
group.must_restore("--plan", f"{group.root}/plan.toml")
left = {name: group.query(name, "--skip-lost") for name in sent}
print({name: (len(lines), error) for name, (lines, error) in left.items()})
if any(error for _, error in left.values()):
    sys.exit("set-up failed: a query with --skip-lost failed")
lost = sum(len(set(sent[name]) - set(left[name][0])) for name in sent)
verdict(
    lost,
    f"the restored group lacks {lost} of 150 reports that were in the archive, and named by its latest backup",
)
