"""The previous release's readers go on working against an upgraded group, even once it has a credential of each role and a
zone. A record that they cannot parse in `/v1/directory` would stop them all, for good.

Its commands that ask for a status work until the upgrade is finalised, and then say why they do not."""

import subprocess as sp
import sys
from pathlib import Path

from group import BINARY, is_refused, need, verdict, wait_for
from machines import Machines
from previous_release import previous

RELEASE = sys.argv[1] if sys.argv[1:] else "0.3.0"
old = previous(release=RELEASE)
g = Machines([2, 2, 1], binary=old).found()
g.do("enroll", "van", most=0)
if not g.send("van", ["hello"], via=1):
    sys.exit("set-up failed: send")
g.binary = BINARY
for server in range(1, 6):
    g.do("safe-to", "stop", server, "--wait", most=0)
    g.restart(server, BINARY)
g.do("status", "--wait", most=0)

reader = "--credentials", f"{g.dir}/reader", "--api", g.addresses(1)[2]
read = lambda *call: g.say(*call, *reader, binary=old, dir=f"{g.root}/none", most=200)
STATUSES = ("status", "--wait"), ("vehicle", "van")


def failures(round):
    calls = [("feed",), ("export", f"{g.root}/{round}.parquet"), ("vehicles",), ("query", "van")]
    return [it[0] for it in calls if read(*it).returncode]


if failed := [it[0] for it in STATUSES if read(*it).returncode]:
    verdict(True, f"before the upgrade is finalised, {RELEASE}'s {failed} fail")
g.do("upgrade", "--finalise")
for call in ("status",), ("vehicle", "van"):
    if not is_refused(read(*call), "does not know group version 5"):
        verdict(True, f"{RELEASE}'s `{call[0]}` works, so the changelog asks for too much")

if failures("before"):
    sys.exit("set-up failed: the old readers fail already")
fed = Path(g.root, "fed")
follower = sp.Popen([old, "--dir", f"{g.root}/none", "feed", "--follow", *reader], stdout=fed.open("w"))
has_given = lambda count: len(fed.read_text().splitlines()) >= count or follower.poll() is not None
try:
    wait_for("the follower's first report", lambda: has_given(1))
    g.do("placement", "--zone", "west=s1", most=0)
    for role in "reader", "enroller", "sender", "gateway", "workshop", "issuer":
        g.do("credential", "issue", role, f"some-{role}", most=0)
    g.do("credential", "revoke", "some-sender")
    need(g.send("van", ["later"], via=1), "an ack")
    wait_for("the follower's second report", lambda: has_given(2))
    failed = failures("after") + ["the running follower"] * (follower.poll() is not None)
finally:
    follower.kill()
verdict(failed, f"of {RELEASE}'s readers, these failed: {', '.join(failed) or 'none'}")
