"""data.md: a query between two times gives "the shortest run that has every report dated within the span",
and other dates only if clocks were set back. A shard's calendar takes a step whenever group time and the
wall clocks part by 250 ms, and has room for 256. From then on, a query for any span before the oldest step
that is kept runs on up to that step. Here the clocks only ever go forward. The control is the same query,
earlier. It takes about six minutes, since a shard takes at most one step a second."""

import json
import time

from group import verdict
from rig import Rig

group = Rig([1] * 5, shim=True).found()
group.must("enroll", "van", "--home", "s1")
assert group.send("van", ["wanted"], via=1)
date = json.loads(group.must("query", "van", "--format", "json"))[0]["received_ms"]
time.sleep(1)
assert group.send("van", range(1000), via=1)

counts = []
for step in range(1, 321):
    group.dial("clock", step, 1, 2, 3, 4, 5)
    time.sleep(1.1)
    assert group.send("van", [step], via=1)
    if step % 20 == 0:
        counts.append(len(group.must("query", "van", "--since", date, "--until", date + 1).splitlines()))
assert counts[0] == 1, "the control failed"
verdict(
    set(counts) != {1},
    f"a query for one millisecond, which has one report, gave {counts} reports as the steps mounted",
)
