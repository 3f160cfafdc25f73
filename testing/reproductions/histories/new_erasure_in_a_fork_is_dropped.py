"""A van's one report is erased, and snapshots are taken. It reports a secret, and the disks go back to the snapshots.
A client then makes a new call to erase all of it. A restore from both sides keeps the first, and must not serve the secret.

The van reports once more between the client's count and its call, as `all` allows. With `control` it does not.
With `now` it does not either, and the call's date is the present. With `ahead`, the client's clock is 30 s fast."""

import shutil
import sys
import time

from group import need, verdict
from https import call
from restore_rig import wait_for
from survivors_rig import Survivors


def erase(date):
    body = {"below": 1, "all": True, "commands_before_ms": date}
    answer = lambda: call(group, min(group.servers), "admin", "POST", f"/v1/sessions/{car}/erase", body)
    wait_for("the erasure", lambda: print(it := answer()) or it[0] == 200)


group, mode = Survivors(), (sys.argv[1:] or ["busy"])[0]
car = group.enroll("car")
need(group.report("car", ["old"], patience=90), "an ack")
group.must("erase", "car", "--yes")
group.take_cold_copy(snapshot=True)
need(group.report("car", ["secret"], patience=90), "an ack")
need(group.report("van", ["first"], patience=90), "an ack")
group.outrank_the_next_fork()
group.stop()
first = [shutil.copytree(group.data(it), f"{group.root}/first{it}") for it in group.copied]
group.start(*group.copied)
group.return_to_cold_copy()
group.await_health()
time.sleep(3)
if mode == "busy":
    need(group.report("car", ["meanwhile"], patience=90), "an ack")
erase(int(time.time() * 1000) + {"now": 0, "ahead": 30000}.get(mode, -1000))
group.restore_and_tidy(disks=[*first, *map(group.data, group.copied)])
need("first" in group.query("van", "--skip-lost")[0], "the first side was not kept")
left = group.query("car", "--skip-lost")
verdict("secret" in left[0], f"the van has {left}")
