"""The bridge dates reports by a field, and carries commands and results through its own death and its broker's.
A vehicle's topic must retain the one command that it is to do now, and nothing once there is none."""

import base64
import json
import time
from pathlib import Path

from group import Group, is_refused, verdict, wait_for
from mqtt import Broker

group = Group([2, 2, 1]).found()
broker = Broker(group, "van", "bus")
group.must("credential", "issue", "sender", "dispatch")
FLAGS = "--made-at", "ts", "--commands", "fleet/+/command", "--results", "fleet/+/result"


def lines(*words):
    return [json.loads(it) for it in group.must(*words).splitlines()]


def await_command(name, payload):
    """Gives its id. With no payload, it waits for the topic to be emptied."""
    seen = {}

    def is_shown():
        seen["it"] = json.loads(broker.retained(f"fleet/{name}/command") or "{}")
        return base64.b64decode(seen["it"].get("payload", "")).decode() == payload

    wait_for(f"{name} to be shown {payload!r}", is_shown)
    return seen["it"].get("id")


def answer(name, command, outcome):
    broker.publish(f"fleet/{name}/result", json.dumps({"id": command, "outcome": outcome, "result": "b2s="}))


for payload in "first", "second", "third":
    group.must("command", "send", "van", "--payload", payload, "--key", payload)
options = "--broker", "127.0.0.1:1", "--topic", "fleet/+/#", "--rejects", broker.rejects
options += "--credentials", f"{group.dir}/credentials/depot.gateway"
overlaps = is_refused(group.run("bridge", "mqtt", *options, *FLAGS), "no topic may match two")
bridge = broker.bridge("fleet/+/reports", *FLAGS)

made = int(time.time()) - 3600
for report in json.dumps({"ts": made}), "undated":
    broker.publish("fleet/van/reports", report)
broker.await_reports("van", "undated")
dates = [it.get("made_ms") for it in json.loads(group.must("query", "van", "--format", "json"))]

first = await_command("van", "first")
answer("bus", first, "done")
broker.publish("fleet/van/result", "OK")
set_aside = Path(f"{broker.rejects}.results")
wait_for("two results to be set aside", lambda: len(set_aside.read_text().splitlines()) >= 2)

bridge.kill()
bridge.wait()
answer("van", first, "failed")
broker.bridge("fleet/+/reports", *FLAGS)
await_command("van", "second")

broker.process.kill()
broker.process.wait()
broker.start()
second = await_command("van", "second")
answer("van", second, "done")
answer("van", first, "done")
await_command("van", "third")
group.must("command", "cancel", "van", "--key", "third", "--force")
await_command("van", "")

states = [it["state"] for it in lines("command", "status", "van", "--json")]
is_dated = len(dates) == 2 and abs((dates[0] or 0) / 1000 - made) < 60 and dates[1] is None
verdict(
    not (overlaps and is_dated and states == ["failed", "done", "abandoned"]),
    f"the commands are {states}, and reports of {made} are dated {dates}",
)
