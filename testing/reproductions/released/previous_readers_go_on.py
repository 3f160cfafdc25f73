"""The previous release's readers go on working against an upgraded group, even once it has a credential of each role and a
zone. A record that they cannot parse in `/v1/directory` would stop them all, for good."""

import subprocess as sp
import sys

from group import BINARY, verdict
from machines import Machines
from previous_release import previous

old = previous(release="0.3.0")
g = Machines([2, 2, 1], binary=old).found()
g.do("enroll", "van", most=0)
if not g.send("van", ["hello"], via=1):
    sys.exit("set-up failed: send")
g.binary = BINARY
for server in range(1, 6):
    g.do("safe-to", "stop", server, "--wait", most=0)
    g.restart(server, BINARY)
g.do("status", "--wait", most=0)
g.do("upgrade", "--finalise")

reader = "--credentials", f"{g.dir}/reader", "--api", g.addresses(1)[2]


def failures(round):
    calls = [("feed",), ("export", f"{g.root}/{round}.parquet"), ("vehicles",)]
    return [
        it[0] for it in calls if g.say(*it, *reader, binary=old, dir=f"{g.root}/none", most=200).returncode
    ]


if failures("before"):
    sys.exit("set-up failed: the old readers fail already")
follower = sp.Popen([old, "--dir", f"{g.root}/none", "feed", "--follow", *reader], stdout=sp.DEVNULL)
try:
    g.do("placement", "--zone", "west=s1", most=0)
    for role in "reader", "enroller", "sender", "gateway", "workshop":
        g.do("credential", "issue", role, f"some-{role}", most=0)
    g.do("credential", "revoke", "some-sender")
    g.do("status", "--wait", most=0)
    failed = failures("after") + ["the running follower"] * (follower.poll() is not None)
finally:
    follower.kill()
verdict(failed, f"of 0.3.0's readers, these failed: {', '.join(failed) or 'none'}")
