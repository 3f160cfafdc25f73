"""A client erases a van's one report through the API, with `all`. The group has an unsafe recovery, the van reports again, and
snapshots are taken. The disks go back to them, and the client repeats the very same call. Both sides serve the later report,
so a restore from both must have it. With `control`, the call is not repeated.
With `unshared`, the later report is from after the snapshots, so only the first side has it."""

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


group = Survivors()
car = group.enroll("car")
need(group.report("car", ["secret"], patience=90), "an ack")
body = {"below": 1, "all": True, "commands_before_ms": int(time.time() * 1000)}
erase()
time.sleep(2)
group.stop_the_survivors()
group.lose_the_others()
group.recover_unsafely(None)
if "unshared" in sys.argv:
    group.take_cold_copy(snapshot=True)
need(group.report("car", ["later"], patience=90), "an ack")
if "unshared" not in sys.argv:
    group.take_cold_copy(snapshot=True)
need(group.report("van", ["first"], patience=90), "an ack")
group.outrank_the_next_fork()
group.stop()
first = [shutil.copytree(group.data(it), f"{group.root}/first{it}") for it in group.copied]
group.start(*group.copied)
group.return_to_cold_copy()
group.await_health()
if "control" not in sys.argv:
    erase()
print("the second side has", group.query("car", "--skip-lost"))
group.restore_and_tidy(disks=[*first, *map(group.data, group.copied)])
need("first" in group.query("van", "--skip-lost")[0], "the first side was not kept")
verdict((left := group.query("car", "--skip-lost")) != (["later"], 0), f"the van has {left}")
