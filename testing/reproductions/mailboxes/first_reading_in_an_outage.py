"""A new reader of the feed of commands starts while a shard has no quorum. It must give the results of a sound shard meanwhile."""

import atexit
import itertools
import subprocess as sp

from group import need, verdict
from https import call
from restore_rig import Fleet
from results_rig import Results
from steps import until

group = Fleet([1] * 9, replace_after_s=3000).found()
reader = Results(group)
vans = {int(group.enroll(f"v{it}", f"s{it}")[:4], 16): f"v{it}" for it in range(1, 10)}
layout = call(group, 1, "admin", "GET", "/v1/directory")[1]["layout"]
holders = {int(shard): set(it["placement"]["holders"]) for shard, it in layout["shards"].items()}
control = set(layout["control"]["holders"])


def shards_down(dead):
    return [shard for shard, its in holders.items() if len(its - dead) < 3]


outages = [it for it in map(set, itertools.combinations(group.servers, 3)) if len(control - it) >= 3]
dead = min(filter(shards_down, outages), key=lambda it: len(shards_down(it)))
sound = min(vans.keys() - shards_down(dead))
group.kill(*dead)
via = min(holders[sound] - dead)
group.await_count(vans[sound], via)
feed = sp.Popen(group.command(*reader.feed, "--follow"))
atexit.register(feed.kill)
reader.carry_out("unlock", van=vans[sound], via=via)
until(reader.given, 90)
need(feed.poll() is None, "a running reader")
verdict(not reader.given(), f"with shards {shards_down(dead)} down, the reader has {reader.given()}")
