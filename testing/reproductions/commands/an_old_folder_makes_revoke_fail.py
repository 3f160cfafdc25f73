"""An old copy of the authority's folder enrols a name again, offline, with another home. Once both
trackers have reported, `revoke NAME` from that folder fails, and both go on. With --control it is a new copy."""

import shutil

from group import Group, verdict
from steps import CONTROL, need, say

g = Group([2, 2, 1]).found()
old = shutil.copytree(g.dir, f"{g.root}/old")
g.must("enroll", "van", "--home", "s1")
need(g.send("van", ["a"], 1), "send")
g.kill(*g.servers)
first = g.dir
g.dir = shutil.copytree(g.dir, f"{g.root}/new") if CONTROL else old
say(g, "enroll", "van", "--home", "s2")
g.start(1, 2, 3, 4, 5)
g.await_health()
need(g.send("van", ["b"], 1), "the second send")
done = say(g, "revoke", "van")
goes_on = g.send("van", ["c"], 1, 5)
g.dir = first
verdict(done.returncode or goes_on or g.send("van", ["d"], 1, 5), f"`revoke van` exited {done.returncode}")
