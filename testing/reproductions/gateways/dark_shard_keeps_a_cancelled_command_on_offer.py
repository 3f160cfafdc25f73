"""The van's shard has no quorum, and the van's tracker answers its command. The bridge must still empty the topic of a bus,
whose shard is sound, after `cancel --force`. Once the van's shard is back, its result must be saved."""

import json
import time

from group import Group, verdict, wait_for
from mqtt import Broker
from stores_rig import until

group = Group([1] * 10).found()
broker = Broker(group)
for name, home in ("van", "s10"), ("bus", "s1"):
    group.must("enroll", name, "--gateway", "depot", "--home", home)
group.must("credential", "issue", "sender", "dispatch")
broker.bridge("fleet/+/reports", "--commands", "fleet/+/command", "--results", "fleet/+/result")


def shown(name):
    return json.loads(broker.retained(f"fleet/{name}/command") or "{}").get("id")


for name in "van", "bus":
    group.must("command", "send", name, "--key", "order", "--payload", "unlock")
    wait_for("the command", lambda name=name: shown(name))

group.kill(8, 9, 10)
broker.publish("fleet/van/result", json.dumps({"id": shown("van"), "outcome": "done"}))
time.sleep(2)
group.must("command", "cancel", "bus", "--key", "order", "--force")
is_emptied = until(lambda: not shown("bus"), 150)
group.start(8, 9, 10)
wait_for("the van's topic to be emptied", lambda: not shown("van"), 150)
state = json.loads(group.must("command", "status", "van", "--json"))["state"]
verdict(
    not is_emptied or state != "done",
    f"the bus's topic was emptied: {is_emptied}; the van's command is {state}",
)
