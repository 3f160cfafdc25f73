"""Bugs 1800 (`later`) and 1801 (`earlier`). A van is erased while servers 4 and 5 are down. The others are
lost, and a restore after the unsafe recovery is given their disks. It takes that erasure into the van's
mail by its date alone, though it bounds the reports by positions.

`later`: the clocks were an hour fast at the erasure. A result and a command from after the recovery are
destroyed. `earlier`: they were fast only when the van gave a result, before the erasure. That result is
revived. With --control, the clocks are always right. `split` splits the shard after the recovery.
With `stores` (bug 2024), the lost history is given as a store that the recovery forgot.
With `quiet` (2025), no report follows the result, and another command is pending. With `released` (2027), 0.2.0 runs until the restore."""

import base64
import json
import sys
import time

from group import BINARY, need, verdict
from previous_release import previous
from readers_rig import get
from restore_rig import wait_for
from sources_rig import CONTROL
from survivors_rig import Survivors


def set_clocks(fast, is_quiet=False):
    fast *= not CONTROL
    group.dial("clock", fast, *group.servers)

    def is_set(it):
        return abs((get(group, "status", it)[1].get("date") or 0) / 1000 - time.time() - fast) < 60

    wait_for("the step", lambda: all(map(is_set, group.servers)))
    if is_quiet:
        group.enroll("other")
        group.must("command", "send", "other", "--payload", "pending")
    else:
        need(group.report("van", ["private"]), "an ack")


def send(text):
    new = ["--new"] * (group.binary == BINARY)  # The sender's record may begin after the loss does.
    group.must("command", "send", "van", "--key", text, "--payload", text, *new)


def answer(text):
    send(text)
    group.must("receive", "van", "--to", group.addresses(4)[0], "--exec", "cat")


def mailbox():
    letters = map(json.loads, group.must("command", "status", "van", "--json").splitlines())
    return [(it["state"], base64.b64decode(it.get("result") or "").decode()) for it in letters]


group = Survivors(shim=True, binary=previous(release="0.2.0") if "released" in sys.argv else BINARY)
group.must("credential", "issue", "sender", "dispatch")
if "earlier" in sys.argv:
    set_clocks(3600)
    answer("secret")
    set_clocks(0, "quiet" in sys.argv)
group.must("compact")
group.stop_the_survivors()
if "stores" in sys.argv:
    group.archive_from_another_folder()
if "later" in sys.argv:
    set_clocks(3600)
group.must("erase", "van", "--yes")
need(("done", "secret") not in mailbox(), "the erasure left the result")
group.lose_the_others()
group.recover_unsafely(None)
if "split" in sys.argv:
    group.must("split", 0)
    group.await_health()
need(group.report("van", ["later"], patience=90), "an ack")
answer("answered")
send("queued")
print(before := mailbox())
options, disks = ["--trust-removed-disks"], range(1, 9)
if "stores" in sys.argv:
    first, group.lake = group.lake, f"{group.root}/second"
    group.with_archive().await_backups()
    options, disks = ["--from", first, "--from", group.lake], range(4, 9)
group.kill(*group.servers)
group.dial("clock", 0, 1, 2, 3)
group.binary = BINARY
group.restore_and_tidy(*options, disks=[group.data(it) for it in disks])
after, reports = mailbox(), group.query("van", "--skip-lost")
is_wrong = ("done", "secret") in after or not {("done", "answered"), ("held", "")} <= set(after)
verdict(
    is_wrong or reports != (["later"], 0), f"the mail was {before}, and is {after}; the reports are {reports}"
)
