"""`credential revoke`, on a machine without the root key, reaches only one server, and exits 0. The rest come back while it is
down, and `root roll` goes by the control group's leader without naming it. When it returns, the revoked reader reads again, there
too. With --control there is no roll."""

import os
import shutil
import sys
import time

from group import need, verdict
from https import call
from machines import Machines

g = Machines([2, 2, 2]).found()
g.do("enroll", "van", most=0)
need(g.send("van", ["secret"], 1), "an ack")
os.mkdir(desk := f"{g.root}/desk")
shutil.copytree(f"{g.dir}/admin", f"{desk}/admin")
for name in "founding.json", "revocations.json":
    shutil.copy(f"{g.dir}/{name}", desk)
rest = call(g, 1, "admin", "GET", "/v1/directory")[1]["layout"]["control"]["holders"]
[lone] = set(range(1, 7)) - set(rest)
g.kill(*rest)
g.do("credential", "revoke", "analyst", dir=desk, most=250)
time.sleep(2)
g.stop(lone)
g.start(*rest)
g.is_healthy_within(8)
roll = "root", "roll", f"{g.dir}/successor/root-1.key"
if "--control" not in sys.argv:
    g.say(*roll, timeout=15)
g.start(lone)
g.do("status", "--wait", most=0)
time.sleep(5)
reads = [
    it
    for it in range(1, 7)
    if "secret" in g.run("query", "van", "--server", it, "--credentials", f"{g.dir}/reader").stdout
]
verdict(reads, f"the revoked reader reads at servers {reads}")
