"""As `forks_erasure_before_a_recovery.py`, but the shard saves no report between the return to snapshots and the recovery.
The first side's erasure must take the result that came before it, and neither a later result nor a later command.

With `released`, 0.2.0 runs until the restore. With `fast`, the earlier result is dated an hour ahead."""

import base64
import json
import shutil
import sys
import time

from group import BINARY, need, verdict
from previous_release import previous
from readers_rig import get
from restore_rig import wait_for
from survivors_rig import Survivors


def set_clocks(fast):
    def is_set(it):
        return abs((get(group, "status", it)[1].get("date") or 0) / 1000 - time.time() - fast) < 60

    group.dial("clock", fast, *group.servers)
    wait_for("the step", lambda: all(map(is_set, group.servers)))


def send(text):
    group.must("command", "send", "van", "--key", text, "--payload", text)


def answer():
    group.must("receive", "van", "--to", group.addresses(1)[0], "--exec", "cat")


def mailbox():
    letters = map(json.loads, group.must("command", "status", "van", "--json").splitlines())
    return [(it["state"], base64.b64decode(it.get("result") or "").decode()) for it in letters]


group = Survivors(shim=True, binary=previous(release="0.2.0") if "released" in sys.argv else BINARY)
group.must("credential", "issue", "sender", "dispatch")
set_clocks(3600 * ("fast" in sys.argv))
send("secret")
answer()
set_clocks(0)
send("shared")
group.take_cold_copy(snapshot=True)
group.must("erase", "van", "--yes")
need(("done", "secret") not in mailbox(), "the erasure left the result")
group.stop()
first = [shutil.copytree(group.data(it), f"{group.root}/first{it}") for it in group.copied]
group.start(*group.copied)
group.return_to_cold_copy()
group.await_health()
if ("held", "") in mailbox():
    group.must("command", "release", "van", "--held", "--yes")
send("later")
answer()
send("pending")
group.must("compact")
group.stop_the_survivors()
group.lose_the_others()
group.recover_unsafely(None)
need(group.report("van", ["later"], patience=90), "an ack")
before = mailbox()
need(before == [("done", "secret"), ("done", "shared"), ("done", "later"), ("held", "")], before)
group.binary = BINARY
group.restore_and_tidy("--trust-removed-disks", disks=[*first, *map(group.data, range(4, 9))])
after = mailbox()
verdict(after != [("done", ""), *before[1:]], f"the mail was {before}, and is {after}")
