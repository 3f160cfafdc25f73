"""Three of the control group's five servers are lost. `root roll` must tell the rest nothing until the operator has named
those three. It must then reach them, so that the new root can make the unsafe recovery."""

import sys

from group import verdict
from https import call
from machines import Machines


def directory():
    return call(g, min(g.servers), "admin", "GET", "/v1/directory")[1]


g = Machines([2, 2, 2, 2]).found()
g.do("enroll", "van", most=0)
lost = sorted(directory()["layout"]["control"]["holders"])[:3]
g.kill(*lost)
roll, named = ("root", "roll", f"{g.dir}/successor/root-1.key"), ",".join(map(str, lost))
while g.status().get("condition") != "stalled":
    pass

for patience in 15, 60, 240:
    if f"--without {named}" in g.say(*roll, timeout=patience).stderr or directory()["signed"]["rollovers"]:
        break
if directory()["signed"]["rollovers"]:
    verdict(True, "the roll went on without servers that nobody had named")

for patience in 10, 60, 240:
    g.say(*roll, "--without", named, timeout=patience)
    if directory()["signed"]["rollovers"]:
        break
else:
    sys.exit("set-up failed: --without did not help")
g.do("unsafe-recover", *lost, "--yes", timeout=300)
g.do(*roll, timeout=300)
verdict(
    not g.send("van", ["hello"], via=min(g.servers), patience=120),
    "the roll waited until the lost servers were named",
)
