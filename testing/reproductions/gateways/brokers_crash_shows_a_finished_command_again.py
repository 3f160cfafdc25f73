"""A tracker keeps the guide's rules for commands over MQTT. It unlocks a door and locks it, and the group has both results.
Mosquitto then crashes and goes back to its last save, in which the topic retains the first command. The tracker looks
before the bridge has mended that, and must not unlock the door. It must still do the next commands, even once the bridge
has lost its files."""

import base64
import json
import signal
from pathlib import Path

from group import Group, need, verdict, wait_for
from mqtt import Broker

group = Group([2, 2, 1]).found()
broker = Broker(group, "van", settings=f"persistence true\npersistence_location {group.root}/\n")
group.must("credential", "issue", "sender", "dispatch")
FLAGS = "fleet/+/reports", "--commands", "fleet/+/command", "--results", "fleet/+/result"
last, done = {}, []


def shown():
    command = json.loads(broker.retained("fleet/van/command") or "{}")
    return command, base64.b64decode(command.get("payload", "")).decode()


def track():
    command, payload = shown()
    if command["id"] != last.get("id"):
        if (
            "series" in last
            and command.get("series") == last["series"]
            and command["number"] < last["number"]
        ):
            return
        done.append(payload)
        last.update(command)
    broker.publish("fleet/van/result", json.dumps({"id": command["id"], "outcome": "done"}))


def send(payload):
    group.must("command", "send", "van", "--payload", payload, "--key", payload)
    wait_for(f"{payload} to be retained", lambda: shown()[1] == payload)


def await_the_result():
    wait_for("the topic to be emptied", lambda: not shown()[1])


bridge = broker.bridge(*FLAGS)
send("unlock")
broker.process.send_signal(signal.SIGUSR1)
wait_for("the broker's save", Path(f"{group.root}/mosquitto.db").exists)
track()
send("lock")
track()
await_the_result()

for process in bridge, broker.process:
    process.kill()
    process.wait()
broker.start()
need(shown()[1] == "unlock", "the broker has not gone back")
track()

for payload in "hoot", "flash":
    bridge = broker.bridge(*FLAGS)
    send(payload)
    track()
    if payload not in done:
        break
    await_the_result()
    bridge.terminate()
    bridge.wait()
    need([it.unlink() for it in Path(group.root).glob("*.commands")], "the bridge's file of commands")
verdict(done != ["unlock", "lock", "hoot", "flash"], f"the tracker did {done}")
