"""A client erases a van's one report through the API, and snapshots are taken. The van reports again. The disks go back to the
snapshots, and the client repeats the very same call. A restore from both sides keeps the first, and must have the later report.
With `shared`, the group has once had an unsafe recovery, the call has `all`, and the later report is from before the snapshots,
so both sides serve it. With `undated`, `commands_before_ms` is 1, as a client may work out for an empty mailbox."""

import shutil
import sys
import time

from group import need, verdict
from https import call
from restore_rig import wait_for
from survivors_rig import Survivors


def erase():
    answer = lambda: call(group, min(group.servers), "admin", "POST", f"/v1/sessions/{car}/erase", body)
    wait_for("the erasure", lambda: print(it := answer()) or it[0] == 200)


group, is_shared = Survivors(), "shared" in sys.argv
if is_shared:
    group.stop_the_survivors()
    group.lose_the_others()
    group.recover_unsafely(None)
car = group.enroll("car")
need(group.report("car", ["secret"], patience=90), "an ack")
date = 1 if "undated" in sys.argv else int(time.time() * 1000)
body = {"below": 1, "all": is_shared, "commands_before_ms": date}
erase()
if not is_shared:
    group.take_cold_copy(snapshot=True)
need(group.report("car", ["later"], patience=90), "an ack")
if is_shared:
    group.take_cold_copy(snapshot=True)
need(group.report("van", ["first"], patience=90), "an ack")
group.outrank_the_next_fork()
group.stop()
first = [shutil.copytree(group.data(it), f"{group.root}/first{it}") for it in group.copied]
group.start(*group.copied)
group.return_to_cold_copy()
group.await_health()
erase()
print("the second side has", group.query("car", "--skip-lost"))
group.restore_and_tidy(disks=[*first, *map(group.data, group.copied)])
need("first" in group.query("van", "--skip-lost")[0], "the first side was not kept")
verdict((left := group.query("car", "--skip-lost")) != (["later"], 0), f"the van has {left}")
