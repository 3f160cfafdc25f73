"""A tracker has two commands, each with a day to live. Three of five servers' clocks are two days fast for some seconds,
in which it answers the first. The second now outlasts that spell, as it should, but the bridge never publishes it.
With --control no clock is wrong."""

import base64
import json
import sys
import time

from group import verdict, wait_for
from mqtt import Broker
from rig import Rig

group = Rig([2, 2, 1], shim=True).found()
broker = Broker(group, "van")
group.must("credential", "issue", "sender", "dispatch")
bridge = broker.bridge("fleet/+/reports", "--commands", "fleet/+/command", "--results", "fleet/+/result")
shown = lambda: json.loads(broker.retained("fleet/van/command") or "{}")
payload = lambda: base64.b64decode(shown().get("payload", "")).decode()
states = lambda: [
    json.loads(it)["state"] for it in group.must("command", "status", "van", "--json").splitlines()
]

for text in "unlock", "lock":
    group.must("command", "send", "van", "--payload", text, "--key", text)
wait_for("the first command", lambda: payload() == "unlock")
first = shown()["id"]
group.dial("clock", "" if "--control" in sys.argv else 2 * 86400, 1, 2, 3)
time.sleep(8)
broker.publish("fleet/van/result", json.dumps({"id": first, "outcome": "done"}))
wait_for("the result", lambda: payload() != "unlock")
time.sleep(3)
group.dial("clock", "", 1, 2, 3)
time.sleep(8)
group.await_health()
broker.publish("fleet/van/reports", "here")
broker.await_reports("van", "here")
ends = time.monotonic() + 90
while payload() != "lock" and time.monotonic() < ends:
    time.sleep(1)
verdict(
    payload() != "lock",
    f"the states are {states()}, the topic has {payload()!r}, and the bridge's exit status is {bridge.poll()}",
)
