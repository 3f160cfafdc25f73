"""Once a page reaches the end of a span of dates, its `end` is the first number beyond that span. A van reports,
is silent while a cab reports, and reports again, with a flush after each batch. A query asks for a span of that silence.
A reader that goes on from its `end` must miss nothing. The control leaves out the flushes."""

import sys
import time

from group import Group, verdict
from readers_rig import finish, get

group = Group([1] * 5).found()
for name in "van", "cab":
    group.must("enroll", name, "--home", "s1")
session = get(group, "vehicles/van")[1]["session"]
for name in "van", "cab", "van", "van":
    assert group.send(name, range(10), via=1)
    if "--control" not in sys.argv:
        finish(group, "flush")
    time.sleep(1)
assert group.send("van", range(10), via=1)

reports = get(group, f"sessions/{session}/reports")[1]["reports"]
since, until = reports[9]["received_ms"] + 100, reports[9]["received_ms"] + 900
status, page = get(group, f"sessions/{session}/reports?since_ms={since}&until_ms={until}")
if status != 200 or page["reports"]:
    sys.exit(f"set-up failed: {status} {page}")
verdict(page["end"] != 10, f"the first report beyond the span is number 10, and `end` is {page['end']}")
