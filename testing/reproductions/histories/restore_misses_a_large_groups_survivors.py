"""A group of 80 servers in 10 sites loses all but three voters of one shard, which go on acknowledging and reach their store. The
operator cannot reach their API, and restores without --despite-running. That must be refused (P216). --control has 10 servers."""

import sys
import time

import https
from group import need, verdict
from restore_rig import Fleet, Restored, wait_for
from stores_rig import Bucket

store, old = Bucket(), Fleet([1 if "--control" in sys.argv else 8] * 10).found()
old.must("archive", "set", store.url, "--after", "1day")
old.lake = store.url
old.enroll("van", "s1")
need(old.report("van", ["first"], patience=60), "an ack")
layout = https.call(old, 1, "admin", "GET", "/v1/directory")[1]["layout"]
status = old.status()
shard = next(it["id"]["shard"] for it in status["shards"] if it.get("sessions"))
survivors = sorted(layout["shards"][str(shard)]["placement"]["target"])[:3]
wait_for(
    "backups", lambda: len({it.split("/")[2] for it in store.names("/backups/")}) >= len(layout["shards"])
)
time.sleep(5)
for n in survivors:  # Stands for a firewall between the operator and the API.
    old.kill(n)
    old.edit(old.config(n), ":27102", ":27112")
    old.start(n)
    time.sleep(2)
old.power_off(*set(old.servers) - set(survivors))
need(old.report("van", ["second"], patience=40), "an ack from the survivors")
looks, prints = [], []


def note(method, key, _):
    if "roll-call" in key:
        looks.append(time.monotonic())
    if method == "PUT" and "footprints" in key:
        prints.append(time.monotonic())


store.hook = note
began = time.monotonic()
time.sleep(45)
print(
    "survivors",
    survivors,
    "looked at",
    [round(it - began) for it in looks],
    "footprints",
    [round(it - began) for it in prints],
)
if "--control" not in sys.argv:
    # Chance would do in about one run of three. This begins the restore in a gap of the servers' own schedule.
    due = lambda: [it + 40 * k for it in looks for k in (1, 2)] + [it + 60 for it in prints]
    time.sleep(16)
    wait_for("a gap", lambda: not any(-1 < it - time.monotonic() < 17 for it in due()), 130)
began = time.monotonic()
said = Restored(old, "--trust-clock", is_careless=True).said
print(
    f"restore -> {said.returncode} in {time.monotonic() - began:.0f} s",
    said.stdout[-900:],
    said.stderr[-900:],
)
acked = old.report("van", ["lost"], patience=5)
verdict(
    not said.returncode and acked,
    f"restore exited {said.returncode}; the old group then acknowledged a report: {acked}",
)
