"""Servers 1 to 4 lose their links to each other, and keep those to 5, which can therefore lead every
shard.

But 5 keeps handing each shard back to its preferred server, which cannot win. And 5 waits longer before
each election that follows, since terms that it has led still count as terms that elected nobody. Shards
stop for many seconds at a time, again and again. `control` leaves 4 its links too, so that every server
reaches a quorum."""

import sys
import time

from group import verdict
from rig import Rig, behind_proxies
from timed_van import Van, await_leaders

group = behind_proxies(Rig([1] * 5)).found()
await_leaders(group, [1, 2, 3, 4, 5])
vans = [Van(group, f"s{site}", via=5, every=0.1) for site in (1, 2, 3)]
time.sleep(2)
began, hubs = time.monotonic(), {4, 5} if "control" in sys.argv else {5}
group.delay = lambda a, b: 0 if {a, b} & hubs else None
time.sleep(60)
stops = [[round(it, 1) for it in van.waits_since(began) if it > 1] for van in vans]
print("waits of over a second, by shard:", stops)
longest, total = max(max(it, default=0) for it in stops), sum(map(sum, stops)) / len(stops)
verdict(
    total > 8,
    f"in a minute with a quorum to hand, a shard stopped for {total:.0f} s on average, and for {longest} s on end",
)
