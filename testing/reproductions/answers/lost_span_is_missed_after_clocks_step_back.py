"""The clocks are set back while a shard waits for an unsafe recovery, which loses two acknowledged reports. Reads
of their dates must be refused. The control leaves the clocks alone.

unseen: the clocks go fast only once the survivors are down, so that step is lost with the reports."""

import sys
import time

from erasure_rig import abandon, until
from group import is_refused, need, verdict
from readers_rig import get
from restore_rig import Fleet
from sources_rig import CONTROL, say

g = Fleet([2] * 4, shim=True).found()
g.enroll("van")
need(g.report("van", ["a1"], patience=90), "acks")
g.must("redundancy", "five-copies")
g.must("compact")
g.await_health()
voters, fast = g.status()["shards"][0]["voters"], 0 if CONTROL else 600


def has_the_date(server):
    return (time.time() + fast - 1) * 1000 < (get(g, "status", server)[1]["date"] or 0)


def all_voters_have_the_log():
    (log,) = (it for name, it in get(g, "status")[1]["logs"] if name == {"shard": 0})
    return log and sum(it["acked"] >= log["replica"]["commit"] for it in log["replica"]["followers"]) == 4


if is_unseen := "unseen" in sys.argv:
    g.kill(*voters[3:])
g.dial("clock", fast, *range(1, 9))
until(lambda: all(map(has_the_date, g.servers)), 120, "the step")
if not is_unseen:
    g.enroll("other")  # A log has a step only from its next entry.
    until(all_voters_have_the_log, 120, "the step to reach the survivors' logs")
    g.kill(*voters[3:])
time.sleep(2)
since = int((time.time() + fast - 1) * 1000)
need(g.report("van", ["a2", "a3"], patience=90), "acks")
span = "--since", since, "--until", int((time.time() + fast + 1) * 1000)
need(g.query("van", *span) == (["a2", "a3"], 0), "the reports have those dates")
time.sleep(2)
g.kill(*voters[:3])
g.dial("clock", 0, *range(1, 9))  # The clocks are put right.
g.kill = lambda *servers, kill=g.kill: kill(*(it for it in servers if it in g.servers))
abandon(g, voters[:3], voters[3:])
until(lambda: g.query("van")[0] == ["a1"], 120, "the recovery, with two reports lost")
reads = ("query", "van", *span), ("export", f"{g.root}/out", "--shards", 0, *span)
short = [it[0] for it in reads if not is_refused(say(g, *it), "abandoned")]
verdict(short, f"for the lost reports' dates, these exit 0 with nothing: {short}")
