"""The clocks leap forward by an hour between a van's reports, and a query asks for a minute within that leap. Its `end`
must be the first number beyond the span."""

import time

from erasure_rig import until
from group import need, verdict
from readers_rig import get
from restore_rig import Fleet

g = Fleet([1] * 5, shim=True).found()
session = g.enroll("van")
need(g.report("van", range(10), patience=90), "acks")
since = int(time.time() + 1800) * 1000
g.dial("clock", 3600, *g.servers)
until(lambda: all(get(g, "status", it)[1]["date"] > since + 60_000 for it in g.servers), 120, "the step")
need(g.report("van", range(10), patience=90), "acks")
status, page = get(g, f"sessions/{session}/reports?since_ms={since}&until_ms={since + 60_000}")
need(status == 200 and not page["reports"], f"{status} {page}")
verdict(page["end"] != 10, f"the first report beyond the span is number 10, and `end` is {page['end']}")
