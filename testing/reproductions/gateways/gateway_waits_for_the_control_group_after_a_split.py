"""A shard is splitting. Just as its children are `ready`, three voters of the control group are killed, none of which holds
that shard. The split ends by itself, and a vehicle with its own tracker is acknowledged. A gateway then saves a report
for another vehicle of that shard, for 30 s, at every server that runs. No report may wait for the control group."""

import time

from group import Group, cannot_tell, need, verdict
from https import call, connect
from stores_rig import until

group = Group([1] * 10).found()
group.must("credential", "issue", "gateway", "depot")
layout = call(group, 1, "admin", "GET", "/v1/directory")[1]["layout"]
spare = lambda it: [
    server for server in layout["control"]["target"] if server not in it["placement"]["target"]
]
shard, entry = max(layout["shards"].items(), key=lambda it: len(spare(it[1])))
doomed, leader = spare(entry)[:3], entry["placement"]["target"][0]
need(len(doomed) == 3, "every shard shares three voters with the control group")
home = "--home", f"s{entry['placement']['home']}"
group.must("enroll", "own", *home)
group.must("enroll", "van", *home, "--gateway", "depot")
session = call(group, 1, "admin", "GET", "/v1/vehicles/van")[1]["session"]
batch = {"writer": 1, "parts": [{"session": session, "next": 0, "hash": "0" * 32, "reports": ["aGk="]}]}
link = connect(group, leader, "admin")


def phases():
    shards = call(group, leader, "admin", "GET", "/v1/directory", connection=link)[1]["layout"]["shards"]
    return [shards[str(it)]["phase"] for it in [shard, *(shards[shard]["children"] or [])]]


call(group, leader, "admin", "POST", f"/v1/shards/{shard}/split")
deadline = time.monotonic() + 60
while (now := phases())[1:] != ["ready"] * 2:
    if now[0] == "closed" or time.monotonic() > deadline:
        cannot_tell("the children were never seen to be ready")
group.kill(*doomed)
time.sleep(3)
need(group.send("own", ["a report"], via=leader), "a vehicle's report waits too")
answers = []


def is_saved():
    for server in group.servers:
        answers.append(call(group, server, "credentials/depot.gateway", "POST", "/v1/batches", batch))
    return any(status == 200 for status, _ in answers)


saved = until(is_saved, 30)
if phases()[0] != "open":
    cannot_tell("the control group recorded the split before it was killed")
verdict(not saved, f"the phases are {phases()}, and the batches got {sorted({it[0] for it in answers})}")
