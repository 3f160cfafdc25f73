"""`remove --site` says "nothing was changed", but has put the whole site out of service.

A site's two servers are down, and so is one other server. `remove --site` asks, has no terminal, and exits 1 with "nothing
was changed". When the servers come back, both are draining: they stay out of the routes, their replicas move away, and
`status` tells the operator to remove them.

With --control the operator tries `remove` on one of the two servers, which is refused in the same words.
"""

import sys
import time

from group import is_refused, verdict
from https import call
from machines import Machines


def layout():
    return call(g, next(iter(g.servers)), "admin", "GET", "/v1/directory")[1]["layout"]


g = Machines([2, 2, 2, 2]).found()
before = layout()
# Three servers whose loss stops some shard, so that the command asks, but not the control group.
site, down = next(
    (site, down)
    for site in range(1, 5)
    for other in range(1, 9)
    if len(down := {2 * site - 1, 2 * site, other}) == 3
    and len(down & set(before["control"]["holders"])) < 3
    and any(down <= set(it["placement"]["holders"]) for it in before["shards"].values())
)
g.kill(*down)
time.sleep(4)
done = g.say("remove", *([2 * site] if "--control" in sys.argv else ["--site", f"s{site}"]))
if not is_refused(done, "nothing was changed"):
    sys.exit("set-up failed: it did not ask")
g.start(*down)
g.is_healthy_within(20)
g.show("with every server back")
draining = [int(id) for id, it in layout()["members"].items() if it["draining"]]
verdict(draining, f'after "nothing was changed", these servers are draining: {draining or "none"}')
