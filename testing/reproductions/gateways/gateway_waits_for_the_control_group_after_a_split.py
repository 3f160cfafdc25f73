"""A shard is splitting. Just as its children are `ready`, three voters of the control group are killed, none of which holds
that shard. The split ends by itself, and a vehicle with its own tracker is acknowledged. A gateway then saves a report
for another vehicle of that shard, for 30 s, at every server that runs. No report may wait for the control group."""

import threading
import time

from group import Group, need, verdict, wait_for
from https import call, connect
from rig import behind_proxies
from stores_rig import until

group = behind_proxies(Group([1] * 10)).found()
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
link, is_cut = connect(group, leader, "admin"), threading.Event()
shards = lambda: {str(it["id"]["shard"]): it for it in group.status()["shards"]}
wait_for("the lead to be at home", lambda: shards()[shard]["leader"] == leader)


def phases(link=None):
    shards = call(group, leader, "admin", "GET", "/v1/directory", connection=link)[1]["layout"]["shards"]
    return [shards[str(it)]["phase"] for it in [shard, *(shards[shard]["children"] or [])]]


def cut_once_ready(*ends):
    """The shard closes only once its leader knows that, so no word of it can reach those three."""
    if set(ends).isdisjoint(doomed):
        return 0
    if not is_cut.is_set() and phases(link)[1:] == ["ready"] * 2:
        is_cut.set()
    return None if is_cut.is_set() else 0


group.delay = cut_once_ready
call(group, leader, "admin", "POST", f"/v1/shards/{shard}/split")
need(is_cut.wait(60), "the children were never ready")
group.kill(*doomed)
time.sleep(3)
need(group.send("own", ["a report"], via=leader), "a vehicle's report waits too")
answers = []


def is_saved():
    for server in group.servers:
        answers.append(call(group, server, "credentials/depot.gateway", "POST", "/v1/batches", batch))
    return any(status == 200 for status, _ in answers)


saved = until(is_saved, 30)
need(phases()[0] == "open", "the control group recorded the split before it was killed")
verdict(not saved, f"the phases are {phases()}, and the batches got {sorted({it[0] for it in answers})}")
