"""docs/gateway.md: "A date is kept as up to a second later, and never earlier". All servers' clocks gain 200 ms, as by
an ordinary correction. A fifth of a gateway's reports are then dated before they were made, and a query from a report's
own date leaves it out. With --control the clocks gain nothing."""

import sys
import time

import https
import rig
from group import need, verdict

IN_MS = "{ long long n = t->tv_nsec + atoll(text) * 1000000; t->tv_sec += n / 1000000000; t->tv_nsec = n % 1000000000; }"
need("t->tv_sec += atoll(text);" in rig.SHIM, "the shim has changed")
rig.SHIM = rig.SHIM.replace("t->tv_sec += atoll(text);", IN_MS)
group = rig.Rig([1, 2, 2], shim=True).found()
group.must("credential", "issue", "gateway", "depot")
group.must("enroll", "van", "--gateway", "depot")
get = lambda path: https.call(group, 1, "reader", "GET", f"/v1/{path}")[1]
session = get("vehicles/van")["session"]
group.dial("clock", "" if "--control" in sys.argv else 200, 1, 2, 3, 4, 5)
time.sleep(8)
dates = [int(time.time() * 1000) - 100_000 + 4 * n for n in range(250)]
part = {"session": session, "next": 0, "hash": "00" * 16, "reports": ["eA=="] * 250, "made_ms": dates}
status, answer = https.call(
    group,
    1,
    "credentials/depot.gateway",
    "POST",
    "/v1/batches",
    {"writer": int(time.time()), "parts": [part]},
)
need(status == 200, answer)
early = {
    it["seq"]: date - it["made_ms"]
    for date, it in zip(dates, get(f"sessions/{session}/reports")["reports"])
    if it["made_ms"] < date
}
worst = max(early, key=early.get, default=0)
found = worst in [
    it["seq"] for it in get(f"sessions/{session}/reports?made=true&since_ms={dates[worst]}")["reports"]
]
verdict(
    early,
    f"{len(early)} of 250 are early, by up to {early.get(worst, 0)} ms; a query since report {worst}'s own date {'has' if found else 'lacks'} it",
)
