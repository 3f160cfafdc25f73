"""P225: a workshop never passes its limit in any 24 hours.

A workshop may replace 2 trackers a day, and has. Three of five servers' clocks are then 25 hours fast for some
seconds, and it replaces 2 more. So the limit goes by the date alone, and not by time that the group has measured.

With --control no clock is wrong.
"""

import os
import sys
import time

import https
from group import need, verdict
from rig import Rig

group = Rig([2, 2, 1], shim=True).found()
group.must("credential", "issue", "workshop", "leeds", "--replacements-a-day", 2)
group.must("enroll", "van")
ask = lambda method, path, body=...: https.call(
    group, 5, "credentials/leeds.workshop", method, f"/v1/{path}", body
)
session, began = ask("GET", "vehicles/van")[1]["session"], time.monotonic()
replace = lambda: ask("POST", "replacements", [{"session": session, "public_key": os.urandom(32).hex()}])[0]
need([replace() for _ in range(3)] == [200, 200, 409], "the limit is not 2")
if "--control" not in sys.argv:
    group.dial("clock", 25 * 3600, 1, 2, 3)
time.sleep(8)
print([replace() for _ in range(3)])
group.dial("clock", "", 1, 2, 3)
count = len(https.call(group, 5, "admin", "GET", "/v1/replacements")[1])
verdict(count > 2, f"{count} replacements in {time.monotonic() - began:.0f} s, with a limit of 2 a day")
