"""A van has a queued command. While servers 4 and 5 are down it is revoked, which holds that, and erased, which destroys it. The other
three are lost, and a restore after the unsafe recovery is given their disks. It must end that command, and keep a later one.

`split`: the shard splits after the recovery.
`spared` (bug 2101): the van is not revoked, so the erasure spares the command, which that history replaces later. It must stay."""

import json
import sys

from group import need, verdict
from survivors_rig import Survivors


def mailbox():
    return [json.loads(it)["state"] for it in group.must("command", "status", "van", "--json").splitlines()]


group = Survivors()
group.must("credential", "issue", "sender", "dispatch")
group.must("command", "send", "van", "--setting", "route", "--payload", "private")
group.must("compact")
group.stop_the_survivors()
if not (is_spared := "spared" in sys.argv):
    group.must("revoke", "van")
group.must("erase", "van", "--yes")
need(mailbox() == ["queued" if is_spared else "cancelled"], "the erasure's effect")
if is_spared:
    group.must("command", "send", "van", "--setting", "route", "--payload", "other")
group.lose_the_others()
group.recover_unsafely(None)
if "split" in sys.argv:
    group.must("split", 0)
group.must("command", "send", "van", "--payload", "later")
group.restore_and_tidy("--trust-removed-disks", disks=[group.data(it) for it in range(1, 9)])
due = ["held" if is_spared else "abandoned", "held"]
verdict((after := mailbox()) != due, f"the erased command and the later one are {after}")
