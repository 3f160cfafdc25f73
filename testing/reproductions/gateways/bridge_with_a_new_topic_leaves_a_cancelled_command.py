"""The bridge is stopped to change its --topic, as the guide allows. Meanwhile a command that it has published is cancelled by
force. The new bridge has the same --commands, and must empty the van's topic. With `standby` it has other files."""

import json
import sys

from group import Group, verdict, wait_for
from mqtt import Broker
from stores_rig import until

TOPIC, FLAGS = "fleet/van/command", ("--commands", "fleet/+/command", "--results", "fleet/+/result")
group = Group([2, 2, 1]).found()
broker = Broker(group, "van")
group.must("credential", "issue", "sender", "dispatch")
bridge = broker.bridge("fleet/+/reports", *FLAGS)
group.must("command", "send", "van", "--key", "order", "--payload", "unlock")
wait_for("the command", lambda: broker.retained(TOPIC))
bridge.terminate()
bridge.wait()

group.must("command", "cancel", "van", "--key", "order", "--force")
if "standby" in sys.argv:
    broker.rejects = broker.rejects.with_name("standby.jsonl")
broker.bridge("fleet/+/reports/#", *FLAGS)
until(lambda: not broker.retained(TOPIC), 20 if "standby" in sys.argv else 90)
state = json.loads(group.must("command", "status", "van", "--json"))["state"]
verdict(broker.retained(TOPIC), f"the command is {state}, and its topic has {broker.retained(TOPIC)[:50]!r}")
