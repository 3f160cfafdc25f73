"""Release 0.1.0's readers work against an upgraded group, until one credential of a new role is issued.

A group is upgraded and finalised, and a customer's 0.1.0 `feed --follow` goes on. The operator then runs `wrenfield
credential issue sender me`. The follower exits, and 0.1.0's `feed`, `export` and `vehicles` fail from then on, since they
cannot parse `/v1/directory`. Revoking the sender does not help, because its record stays for good. Neither the upgrade's steps nor
the changelog's table tells readers of the feed or of exports to upgrade.

With --zone the operator names a zone instead, and --status tries that command too. With --control an ordinary reader is issued.
"""

import subprocess as sp
import sys
import time

from group import BINARY, verdict
from machines import Machines
from previous_release import previous

old = previous()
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
    calls += [("status",)] * ("--status" in sys.argv)
    return [
        it[0] for it in calls if g.say(*it, *reader, binary=old, dir=f"{g.root}/none", most=200).returncode
    ]


if failures("before"):
    sys.exit("set-up failed: the old readers fail already")
follower = sp.Popen([old, "--dir", f"{g.root}/none", "feed", "--follow", *reader], stdout=sp.DEVNULL)
try:
    time.sleep(1)
    if "--zone" in sys.argv:
        g.do("placement", "--zone", "west=s1", most=0)
    else:
        g.do("credential", "issue", "reader" if "--control" in sys.argv else "sender", "me")
        g.do("credential", "revoke", "me")
    time.sleep(4)
    failed = failures("after") + ["the running follower"] * (follower.poll() is not None)
finally:
    follower.kill()
verdict(failed, f"of 0.1.0's readers, these failed: {', '.join(failed) or 'none'}")
