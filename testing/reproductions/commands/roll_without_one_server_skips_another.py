"""Server 7 was added by a provisioner. It alone has a confirmed revocation, and is down for a while. Another
server is lost, so the roll is given `--without` that one. It must still wait for server 7. With --control the root key added 7."""

import os
import shutil
import time

from group import need, verdict
from https import call
from machines import Machines
from steps import CONTROL

g = Machines([2, 2, 2]).found()
if CONTROL:
    g.add("s3")
else:
    g.must("credential", "issue", "provisioner", "ops", "--out", key := f"{g.root}/ops")
    own, g.dir = g.dir, f"{g.root}/elsewhere"
    g.must(
        "add",
        "--site",
        "s3",
        "--listen",
        ",".join(g.addresses(7)),
        "--provisioner",
        key,
        "--credentials",
        f"{own}/admin",
        "--api",
        g.addresses(1)[2],
    )
    g.count = 7
    g.tune(7), g.start(7)
    g.dir = own
g.do("status", "--wait", most=0, timeout=120)
g.do("enroll", "van", most=0)
need(g.send("van", ["secret"], 1), "an ack")
os.mkdir(desk := f"{g.root}/desk")
shutil.copytree(f"{g.dir}/admin", f"{desk}/admin")
for name in "founding.json", "revocations.json":
    shutil.copy(f"{g.dir}/{name}", desk)
rest = call(g, 1, "admin", "GET", "/v1/directory")[1]["layout"]["control"]["holders"]
need(7 not in rest, "7 holds the control log")
[lost] = set(range(1, 7)) - set(rest)
g.kill(lost)
time.sleep(5)
g.stop(*rest)
g.do("credential", "revoke", "analyst", "--api", g.addresses(7)[2], dir=desk, most=250)
time.sleep(2)
g.stop(7)
g.start(*rest)
g.is_healthy_within(8)
roll = "root", "roll", f"{g.dir}/successor/root-1.key", "--without", lost
g.say(*roll, timeout=25, most=900)
g.start(7)
time.sleep(15)
reads = [
    it
    for it in [*rest, 7]
    if "secret"
    in g.run("query", "van", "--api", g.addresses(it)[2], "--credentials", f"{g.dir}/reader").stdout
]
verdict(reads, f"the revoked reader reads at servers {reads}")
