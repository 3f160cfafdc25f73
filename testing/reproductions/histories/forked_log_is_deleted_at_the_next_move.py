"""As histories/forked_log_is_named_and_then_deleted.py, until `status` names the three forks. The rightful log then grows, and
one of its voters is drained. The forks must still be kept. With `restart`, their servers then start again."""

import shutil
import sys
import time

import https
from group import need, verdict, wait_for
from rig import Rig
from stores_rig import until

group = Rig([1] * 5).found()
for name in "van", "other":
    group.must("enroll", name, "--home", "s1")
need(group.send("van", ["before"], via=1), "no ack")
group.power_off(1, 2, 3, 4, 5)
for server in 1, 2, 3, 4, 5:
    shutil.copytree(group.data(server), f"{group.root}/copy{server}", ignore=lambda *_: ["origin"])
group.start(1, 2, 3, 4, 5)
group.await_health()
for site in "s1", "s2", "s3":
    group.add(site)
for server in 1, 2, 3:
    group.must("drain", server, timeout=600)
need(group.send("van", ["after the moves"], via=6), "no ack")
wait_for("repair", lambda: group.status().get("claims", {}).get("redundancy", {}).get("standing") == "holds")

group.power_off(*range(1, 9))
for server in 1, 2, 3, 4, 5:
    shutil.rmtree(group.data(server))
    shutil.copytree(f"{group.root}/copy{server}", group.data(server))
group.start(1, 2, 3, 4, 5)
need(group.send("other", ["first of the fork"], via=1, patience=90), "the log did not fork")
time.sleep(3)
group.kill(4, 5)
for n in range(250):  # So that the fork is longer than the rightful log was at its last move.
    need(group.send("other", [f"only in the fork {n}"], via=1, patience=60), "no ack in the fork")
group.start(6, 7, 8)

SHARD, FORKED = {"shard": 0}, {1, 2, 3}
named = lambda: {it["id"] for it in group.status().get("servers", []) if SHARD in (it["forked"] or [])}


def keepers():
    said = {it: https.call(group, it, "admin", "GET", "/v1/server") for it in FORKED}
    return {it for it, (code, status) in said.items() if code != 200 or SHARD in status["on_disk"]}


until(lambda: named() >= FORKED, 30)
group.restart_empty(4, 5)  # The rightful log can now elect a leader.
wait_for("the rightful log", lambda: group.send("van", ["again"], via=6), 180)
if until(lambda: keepers() != FORKED, 15):
    need(False, "the forks to be kept at first")
need(until(lambda: named() >= FORKED, 60), "`status` to name them")

print("named as forked:", named(), flush=True)
for n in range(300):
    need(group.send("van", [f"rightful {n}"], via=6, patience=60), "no ack")
need(keepers() == FORKED, "the forks to be kept so far")
group.add("s4")
print(group.run("drain", 4, timeout=120))
if "restart" in sys.argv:
    need(keepers() == FORKED, "the forks to outlast the move")
    group.kill(*FORKED)
    group.start(*FORKED)
until(lambda: keepers() != FORKED, 120 if "restart" in sys.argv else 30)
time.sleep(3)
print(
    "named as forked:",
    named(),
    "the group has of the fork:",
    group.run("query", "other").stdout.count("fork"),
)
verdict(
    keepers() != FORKED, f"of the three forks with 251 acknowledged reports, {sorted(keepers())} are left"
)
