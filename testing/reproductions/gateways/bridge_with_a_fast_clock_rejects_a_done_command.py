"""A bridge publishes a command, and restarts with its clock beyond that command's expiry. The tracker's `done` must be saved.
It rejects the next command, which it has never published. A `done` for that one cannot be saved, so it must be set aside."""

import json
import os
from pathlib import Path

from group import verdict, wait_for
from mqtt import Broker
from rig import Rig
from stores_rig import until

TOPIC, FLAGS = "fleet/van/command", ("--commands", "fleet/+/command", "--results", "fleet/+/result")
group = Rig([2, 2, 1], shim=True).found()
broker = Broker(group, "van")
group.must("credential", "issue", "sender", "dispatch")


def statuses():
    return [json.loads(it) for it in group.must("command", "status", "van", "--json").splitlines()]


def answer(nth):
    broker.publish("fleet/van/result", json.dumps({"id": statuses()[nth]["id"], "outcome": "done"}))


bridge = broker.bridge("fleet/+/reports", *FLAGS)
group.must("command", "send", "van", "--key", "first", "--payload", "unlock", "--expires", "1h")
wait_for("the command", lambda: broker.retained(TOPIC))
bridge.terminate()
bridge.wait()

group.dial("clock", 7200, "bridge")
os.environ.update(LD_PRELOAD=group.shim, DIALS=f"{group.root}/dialbridge")
broker.bridge("fleet/+/reports", *FLAGS)
del os.environ["LD_PRELOAD"]
wait_for("the topic to be emptied", lambda: not broker.retained(TOPIC))
answer(0)
is_saved = until(lambda: statuses()[0]["state"] == "done", 60)

group.must("command", "send", "van", "--key", "second", "--payload", "lock", "--expires", "1h")
wait_for("the rejection", lambda: statuses()[1]["state"] == "rejected")
answer(1)
is_set_aside = until(Path(f"{broker.rejects}.results").read_text, 60)
verdict(
    not is_saved or not is_set_aside,
    f"the first result is saved: {is_saved}; the second is set aside: {bool(is_set_aside)}",
)
