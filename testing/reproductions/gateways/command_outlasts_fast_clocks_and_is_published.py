"""A tracker has two commands, each with a day to live. Three of five servers' clocks are two days fast for some seconds,
in which it answers the first. The second outlasts that spell, and the bridge must publish it."""

import base64
import json
import time

from group import verdict, wait_for
from mqtt import Broker
from rig import Rig
from stores_rig import until

group = Rig([2, 2, 1], shim=True).found()
broker = Broker(group, "van")
group.must("credential", "issue", "sender", "dispatch")
bridge = broker.bridge("fleet/+/reports", "--commands", "fleet/+/command", "--results", "fleet/+/result")


def shown():
    return json.loads(broker.retained("fleet/van/command") or "{}")


def payload():
    return base64.b64decode(shown().get("payload", "")).decode()


def states():
    return [json.loads(it)["state"] for it in group.must("command", "status", "van", "--json").splitlines()]


for text in "unlock", "lock":
    group.must("command", "send", "van", "--payload", text, "--key", text)
wait_for("the first command", lambda: payload() == "unlock")
first = shown()["id"]
group.dial("clock", 2 * 86400, 1, 2, 3)
time.sleep(8)
broker.publish("fleet/van/result", json.dumps({"id": first, "outcome": "done"}))
wait_for("the result", lambda: payload() != "unlock")
time.sleep(3)
group.dial("clock", "", 1, 2, 3)
until(lambda: payload() == "lock", 120)
verdict(payload() != "lock", f"the topic has {payload()!r}, and the commands are {states()}")
