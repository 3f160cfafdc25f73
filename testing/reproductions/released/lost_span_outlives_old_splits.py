"""Bug 455. Release 0.1.0 loses reports in an unsafe recovery, and then splits the shard, and each child. It hands them
no lost span. After the migration a query of those dates must be refused, and one of later dates must not.
A query of the parked van has no other reason to go to an ancestor, since that van has saved nothing since
(bug 3170). With `idle`, nothing at all is saved between the recovery and the first split (bug 3171)."""

import sys
import time

from erasure_rig import abandon
from group import is_refused, need, verdict
from https import call
from previous_release import previous
from restore_rig import Fleet


def now():
    """A date that is a second away from any report's."""
    time.sleep(1)
    middle = int(time.time() * 1000)
    time.sleep(1)
    return middle


def report(*lines, name="van"):
    need(group.report(name, lines, patience=90), "acks")


group = Fleet([2] * 4, binary=previous()).found()
prefix = group.enroll("van")[:4]
parked = next(name for name in (f"parked{n}" for n in range(99)) if group.enroll(name)[:4] == prefix)
report("a1"), report("p1", name=parked)
group.must("redundancy", "five-copies")
group.must("compact")
group.await_health()
voters = group.status()["shards"][0]["voters"]
group.kill(*voters[3:])
since = now()
report("a2", "a3"), report("p2", name=parked)
until = now()
abandon(group, voters[:3], voters[3:])
group.await_health()
recovered = now()
if "idle" in sys.argv:
    group.must("split", 0)
    report("a4")
else:
    report("a4")
    group.must("split", 0)
report("a5")
for child in call(group, voters[-1], "admin", "GET", "/v1/directory")[1]["layout"]["shards"]["0"]["children"]:
    group.must("split", child)
report("a6")
group.migrate(declares_wiped=False)
group.await_health()

need(group.query(parked) == (["p1"], 0), "the parked van's last report is not lost")
for name in "van", parked:
    if not is_refused(group.run("query", name, "--since", since, "--until", until), "give --skip-lost"):
        verdict(True, f"a query of {name} for the lost reports' dates exits 0")
answers = [group.query("van", "--since", since, "--skip-lost"), group.query("van", "--since", recovered)]
verdict(answers != [(["a4", "a5", "a6"], 0)] * 2, f"the reports that are left read as {answers}")
