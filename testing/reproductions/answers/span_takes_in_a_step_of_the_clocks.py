"""data.md: a query between two times gives "the shortest [run] that has every report dated within the span".
A vehicle reports without a break while every clock steps forward a day, and back, three times. The report whose entry
takes a step is counted under the dates from before that step too. With `control`, the vehicle rests at each step."""

import json
import subprocess as sp
import sys
import time

from group import verdict
from rig import Rig

group = Rig([1] * 5, shim=True).found()
group.must("enroll", "van", "--home", "s1")
command = group.command("send", "van", "--to", group.addresses(1)[0])
van = sp.Popen(command, stdin=sp.PIPE, text=True, bufsize=1)
for offset in (0, 86400, 0, 2 * 86400, 0, 3 * 86400, 0):
    group.dial("clock", offset, 1, 2, 3, 4, 5)
    time.sleep(5 * ("control" in sys.argv))
    for n in range(300):
        print(n, file=van.stdin)
        time.sleep(0.015)
    time.sleep(1 * ("control" in sys.argv))
van.stdin.close()
assert van.wait() == 0

query = lambda *args: json.loads(group.must("query", "van", "--format", "json", *args))
reports, wrong = query(), []
for day in (1, 2, 3):
    since = int(time.time() + day * 86400 - 3600) * 1000
    within = [it["seq"] for it in reports if since <= it["received_ms"] < since + 7_200_000]
    given = [it["seq"] for it in query("--since", since, "--until", since + 7_200_000)]
    print(
        f"day {day}: {within[0]} to {within[-1]} are within the span, and the query gave {given[0]} to {given[-1]}"
    )
    wrong += [day] * (given != list(range(within[0], within[-1] + 1)))
verdict(wrong, f"days for which the answer was not the shortest run: {wrong}")
