"""Two gateways' bridges share a broker, and a van moves from the first to the second. The second publishes its next command.
The first is then restarted, and must leave that topic alone."""

import json

from group import Group, verdict, wait_for
from mqtt import PORT, Broker, run

TOPIC, FLAGS = "fleet/van/command", ("--commands", "fleet/+/command", "--results", "fleet/+/result")
group = Group([2, 2, 1]).found()
broker = Broker(group, "van", "bus")
group.must("credential", "issue", "sender", "dispatch")
group.must("credential", "issue", "gateway", "yard")


def states():
    return [json.loads(it)["state"] for it in group.must("command", "status", "van", "--json").splitlines()]


first = broker.bridge("fleet/+/reports", *FLAGS)
group.must("command", "send", "van", "--key", "old", "--payload", "unlock")
wait_for("the old command", lambda: broker.retained(TOPIC))
broker.publish(
    "fleet/van/result", json.dumps({"id": json.loads(broker.retained(TOPIC))["id"], "outcome": "done"})
)
wait_for("its result", lambda: states() == ["done"] and not broker.retained(TOPIC))

group.must("enroll", "van", "--replace", "--gateway", "yard")
options = (
    "--broker",
    f"{broker.host}:{PORT}",
    "--topic",
    "fleet/+/reports",
    "--rejects",
    f"{group.root}/yard.jsonl",
)
run(
    group.command(
        "bridge", "mqtt", *options, *FLAGS, "--credentials", f"{group.dir}/credentials/yard.gateway"
    )
)
group.must("command", "send", "van", "--key", "new", "--payload", "lock")
wait_for("the new command", lambda: broker.retained(TOPIC))

first.terminate()
first.wait()
broker.bridge("fleet/+/reports", *FLAGS)
# It asks about the van as soon as it has a broker.
group.must("command", "send", "bus", "--payload", "hoot")
wait_for("the bus's command", lambda: broker.retained("fleet/bus/command"))
verdict(
    not broker.retained(TOPIC),
    f"the commands are {states()}, and the topic has {broker.retained(TOPIC)[:50]!r}",
)
