"""While servers 4 and 5 are down, one van is revoked and another erased. The other three are lost, and an unsafe recovery finds no
backup with those endings. The erased van reports again, under the same numbers. A restore is then given a source that has the endings.
It must keep them (bug 1643), and the later reports too (1640).

That source is the `store` that the recovery forgot, or that beside a `second-store`, or the lost servers' `disks`.
`split`: the vans' shard splits after the recovery, which must cost no later mail (1746). `fast` (1745): the clocks were once fast.
`keys` (1747): the lost history replaced two vans' keys twice, and the operator repeats that once for one of them.
`old-list`: the authority's list of vehicles lacks those keys."""

import base64
import json
import sys
import time
from pathlib import Path

from group import need, verdict
from readers_rig import get
from restore_rig import wait_for
from sources_rig import is_acknowledged, tracker
from survivors_rig import Survivors

group, has_disks = Survivors(shim="fast" in sys.argv), "disks" in sys.argv
group.enroll("stolen")
thiefs = tracker(group, "stolen")
group.enroll("mended")
group.must("credential", "issue", "sender", "dispatch")
for ahead in (3600, 0) if "fast" in sys.argv else ():
    group.dial("clock", ahead, *group.servers)
    error_at = lambda it, ahead=ahead: abs(
        (get(group, "status", it)[1]["date"] or 0) / 1000 - time.time() - ahead
    )
    wait_for("the step", lambda error_at=error_at: max(map(error_at, group.servers)) < 60)
    need(group.report("mended", ["x"], patience=90), "an ack")


def ask(question):
    group.must("command", "send", "van", "--payload", question)
    group.must("receive", "van", "--to", group.addresses(4)[0], "--exec", "cat")


need(group.report("van", ["shared"], patience=90), "an ack")
ask("private")
ledger = Path(f"{group.dir}/authority/vehicles.csv")
old_list = ledger.read_bytes()
group.stop_the_survivors()
if not has_disks:
    group.archive_from_another_folder()
need(group.report("van", [f"private{n}" for n in range(20)], patience=90), "acks")
for van in ["stolen", "mended"] * 2 if "keys" in sys.argv else ():
    group.must("enroll", van, "--replace")
if "keys" not in sys.argv:
    group.must("revoke", "stolen")
group.must("erase", "van", "--yes")
group.lose_the_others()
group.recover_unsafely(None)
if "keys" in sys.argv:
    group.must("enroll", "mended", "--replace")
if "split" in sys.argv:
    group.must("split", 0)
need(group.report("van", later := [f"later{n}" for n in range(10)], patience=90), "later acks")
ask("later")
if "old-list" in sys.argv:
    ledger.write_bytes(old_list)
options = ["--trust-removed-disks"]
if "second-store" in sys.argv:
    options += ["--from", group.lake, "--from", second := f"{group.root}/second"]
    group.lake = second
    group.with_archive().await_archived()
group.restore_and_tidy(*options, disks=[group.data(it) for it in range(1 if has_disks else 4, 9)])
is_served, left = is_acknowledged(group, thiefs), group.query("van", "--skip-lost")
mail = map(json.loads, group.must("command", "status", "van", "--json").splitlines())
if (results := [base64.b64decode(it["result"]) for it in mail if it.get("result")]) != [b"later"]:
    verdict(True, f"the erased van's results are {results}")
if not is_acknowledged(group, tracker(group, "mended"), patience=60):
    verdict(True, "a van's newest key is refused")
verdict(is_served or left != (later, 0), f"the revoked van is served: {is_served}; the erased one has {left}")
