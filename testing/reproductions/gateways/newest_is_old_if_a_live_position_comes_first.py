"""An MQTT tracker comes back into coverage, and publishes its live position and then its stored ones, each with its `ts`.
The group has every date, but `vehicles --newest` gives an old position."""

import base64
import json
import time

from group import Group, verdict, wait_for
from mqtt import Broker

group = Group([2, 2, 1]).found()
broker = Broker(group, "van")
broker.bridge("fleet/+/reports", "--made-at", "ts")
now = int(time.time())
live = [json.dumps({"ts": now - 5}, separators=",:")]
stored = [json.dumps({"ts": now - it}, separators=",:") for it in (7200, 5400, 3600)]
messages = live + stored
for message in messages:
    broker.publish("fleet/van/reports", message)
wait_for("the messages", lambda: group.run("query", "van").stdout.split() == messages)

reports = json.loads(group.must("query", "van", "--format", "json"))
made_last = max(reports, key=lambda it: it.get("made_ms") or it["received_ms"])
newest = json.loads(group.must("vehicles", "--newest", "--json"))["newest"]
verdict(
    newest["seq"] != made_last["seq"],
    f"report {made_last['seq']} was made last, {made_last['text']}, and --newest gives report {newest['seq']}, "
    + base64.b64decode(newest["payload"]).decode(),
)
