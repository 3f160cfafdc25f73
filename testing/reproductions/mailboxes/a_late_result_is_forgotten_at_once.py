"""Bug 720. A command waits for a parked van, while a setting is changed 40 times behind it. The van wakes, and does the
command. Its result must then be in the feed and in `command status`.

control: the setting is changed 20 times."""

import base64
import json
import sys
import time

from group import Group, verdict

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "sender", "dispatch")
group.must("enroll", "van")
group.must("command", "send", "van", "--key", "order-17", "--payload", "unlock")
for value in range(20 if "control" in sys.argv else 40):
    group.must("command", "send", "van", "--setting", "interval", "--payload", value)
group.must("receive", "van", "--to", group.addresses(1)[0], "--exec", "cat", "--patience", 120)
time.sleep(2)
fed = [json.loads(line) for line in group.must("command", "feed").splitlines()]
results = [base64.b64decode(it["result"]).decode() for it in fed if it["state"] == "done"]
status = group.run("command", "status", "van", "--key", "order-17")
verdict(
    "unlock" not in results or "done: unlock" not in status.stdout,
    f"the feed has the results {results}, and `command status` says {status.stdout + status.stderr!r}",
)
