"""A van is erased and goes on reporting, and the clocks are set back by 20 s. A query asks for the millisecond in which one
later report was received. It also gets earlier reports, none of which was received in that span.

The answer is the shortest run of consecutive numbers that has every report dated within the span.
With --control nothing is erased."""

import json
import sys
import time

from group import verdict
from https import call
from rig import Rig

g = Rig([2, 2, 1], shim=True).found()
g.must("enroll", "van")
for n in range(22):
    if n == 9 and "--control" not in sys.argv:
        g.must("erase", "van", "--yes")
    if n == 11:
        g.dial("clock", -20, *g.servers)
    if not g.send("van", [f"report {n}"], 1):
        sys.exit("set-up failed: send")
    time.sleep(1)

query = lambda *flags: json.loads(g.must("query", "van", "--format", "json", *flags))
reports = query()
since = reports[-1]["received_ms"]
inside = [it["seq"] for it in reports if it["received_ms"] == since]
wanted, got = (
    list(range(inside[0], inside[-1] + 1)),
    [it["seq"] for it in query("--since", since, "--until", since + 1)],
)
session = call(g, 1, "reader", "GET", "/v1/vehicles/van")[1]["session"]
page = call(g, 1, "reader", "GET", f"/v1/sessions/{session}/reports?since_ms={since}&until_ms={since + 1}")[1]
paged = [it["seq"] for it in page["reports"]]
verdict(
    got != wanted or set(paged) - set(wanted),
    f"the shortest run is {wanted}; `query` gives {got}, and the API {paged}",
)
