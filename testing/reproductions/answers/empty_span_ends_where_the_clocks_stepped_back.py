"""The clocks are an hour fast while a van is silent, and then step back. A query asks for all from half an hour hence,
so those dates come twice, with no report in either. Nothing is beyond that span, so its `end` must be the van's count."""

import time

from erasure_rig import until
from group import need, verdict
from readers_rig import get
from restore_rig import Fleet

g = Fleet([1] * 5, shim=True).found()
session = g.enroll("van")
g.enroll("other")
need(g.report("van", range(10), patience=90), "acks")
since = int(time.time() + 1800) * 1000
g.dial("clock", 3600, *g.servers)
until(lambda: all(get(g, "status", it)[1]["date"] > since for it in g.servers), 120, "the step")
need(g.report("other", range(10), patience=90), "acks")
g.dial("clock", 0, *g.servers)
until(lambda: all(get(g, "status", it)[1]["date"] < since for it in g.servers), 120, "the step back")
need(g.report("van", range(10), patience=90), "acks")
status, page = get(g, f"sessions/{session}/reports?since_ms={since}")
need(status == 200 and not page["reports"], f"{status} {page}")
verdict(page["end"] != 20, f"the van has 20 reports, and `end` is {page['end']}")
