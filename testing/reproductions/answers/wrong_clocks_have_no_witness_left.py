"""The clocks are an hour fast only while servers 4 and 5 are down, and all three that saw that are lost with a report.
A read of that report's date must be flagged, since nothing can know enough to refuse it. The control leaves the clocks alone."""

import time

from group import is_refused, need, verdict
from readers_rig import get
from restore_rig import wait_for
from sources_rig import CONTROL, say
from survivors_rig import LOST, Survivors


def has_the_date(server):
    return abs((get(group, "status", server)[1].get("date") or 0) / 1000 - time.time() - fast) < 60


group, fast = Survivors(shim=True), 0 if CONTROL else 3600
group.must("redundancy", "five-copies")
group.must("compact")
group.await_health()
group.stop_the_survivors()
group.dial("clock", fast, *LOST)
wait_for("the step", lambda: all(map(has_the_date, LOST)))
since = int((time.time() + fast - 60) * 1000)
need(group.report("van", ["lost"], patience=90), "an ack")
span = "--since", since, "--until", int((time.time() + fast + 60) * 1000)
need("lost" in group.query("van", *span)[0], "the report has that date")
group.lose_the_others()
group.recover_unsafely(None)
need(group.query("van")[0] == ["private"], "the recovery, with one report lost")
read = say(group, "query", "van", *span)
is_told = is_refused(read, "abandoned") or "If every clock was slow or fast" in read.stderr
verdict(not is_told, f"a read of the lost report's date exits {read.returncode}, and says {read.stderr!r}")
