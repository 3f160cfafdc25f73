"""A van is erased, and the group goes back to snapshots. The van then gives a result, and later there is an unsafe recovery.
A restore that also has the first side's disks must keep that result, which is from after the erasure."""

import json
import shutil

from group import need, verdict
from survivors_rig import Survivors

group = Survivors()
group.must("credential", "issue", "sender", "dispatch")
group.take_cold_copy(snapshot=True)
need(group.report("van", ["first"], patience=90), "an ack")
group.must("erase", "van", "--yes")
group.stop()
first = [shutil.copytree(group.data(it), f"{group.root}/first{it}") for it in group.copied]
group.start(*group.copied)
group.return_to_cold_copy()
group.await_health()
need(group.report("van", ["second"], patience=90), "an ack")
group.must("command", "send", "van", "--payload", "later")
group.must("receive", "van", "--to", group.addresses(1)[0], "--exec", "cat")
group.must("compact")
group.stop_the_survivors()
group.lose_the_others()
group.recover_unsafely(None)
need(group.report("van", ["third"], patience=90), "an ack")
group.restore_and_tidy("--trust-removed-disks", disks=[*first, *map(group.data, range(4, 9))])
mail = map(json.loads, group.must("command", "status", "van", "--json").splitlines())
is_kept = any(it.get("result") for it in mail)
verdict(not is_kept, f"the later result is kept: {is_kept}")
