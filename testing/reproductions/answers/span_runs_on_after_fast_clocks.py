"""data.md: a query between two times gives "the shortest [run] that has every report dated within the span".
The clocks are a day fast for a few seconds, and are put right. A query for one of the milliseconds of that time
then gives every report that has been saved since, even for a vehicle that saved nothing at that time.
With `control`, the clocks stay right."""

import json
import sys
import time

from group import verdict
from rig import Rig

DAY = 0 if "control" in sys.argv else 86400
group = Rig([1] * 5, shim=True).found()
for name in ("van", "other"):
    group.must("enroll", name, "--home", "s1")
dates = lambda *args: [it["received_ms"] for it in json.loads(group.must("query", *args, "--format", "json"))]

group.dial("clock", DAY, 1, 2, 3, 4, 5)
time.sleep(6)
assert group.send("van", ["wanted"], via=1)
(date,) = dates("van")
assert abs(date / 1000 - time.time() - DAY) < 60, "the clocks did not step"
group.dial("clock", 0, 1, 2, 3, 4, 5)
time.sleep(6)
assert group.send("van", range(1000), via=1) and group.send("other", range(1000), via=1)

wrong = []
for name in ("van", "other"):
    within = [it for it in dates(name) if it == date]
    given = dates(name, "--since", date, "--until", date + 1)
    print(f"{name} has {len(within)} reports in that millisecond, and the query gave {len(given)}")
    wrong += [name] * (given != within)
verdict(wrong, f"vehicles for which the span gave more than the shortest run: {wrong}")
