"""`end` is the session's count or, in `openapi.yaml`'s words, "the number of the first beyond" a span of times.

A van saves 10 reports before a group time, and 10 after. A query for the last 3 that were `saved_by` then is empty, and its
`end` is 17, which is neither. So its reader takes 17 reports to have been saved by then.
"""

import time

import https
from group import Group, need, verdict

group = Group([2, 2, 1]).found()
group.must("enroll", "van")
ask = lambda path: https.call(group, 5, "admin", "GET", f"/v1/{path}")[1]
need(group.send("van", range(10), 1), "no ack")
time.sleep(1)
then = ask("status")["time"]
time.sleep(1)
need(group.send("van", range(10, 20), 1), "no ack")
session = ask("vehicles/van")["session"]
pages = [
    ask(f"sessions/{session}/reports?{it}&saved_by={then}")
    for it in ("last=3", "last=13", "from=15", "from=10")
]
seen = [([it["seq"] for it in page["reports"]], page["end"]) for page in pages]
wanted = [([7, 8, 9], 10), (list(range(10)), 10), ([], 10), ([], 10)]
verdict(seen != wanted, f"the pages have these reports and ends: {seen}")
