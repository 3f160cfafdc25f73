"""The broker is `rabbitmq` or `nats`, which give a packet id to another message when Mosquitto would not.
A van has a backlog of equal messages, and the bridge is stopped by SIGTERM ten times amid it. None may be lost.
Then the bridge is killed while it saves a bus's messages, which all differ. Each that is saved twice must be listed."""

import base64
import json
import sys
import threading
import time
from collections import Counter
from pathlib import Path

from group import Group, need, verdict, wait_for
from other_brokers import Nats, RabbitMq, enter_a_namespace
from stores_rig import until

AT_A_TIME, RESTARTS = 400, 10
if IS_RABBITMQ := "rabbitmq" in sys.argv:
    enter_a_namespace()
group = Group([2, 2, 1]).found()
group.must("quota", "--reports-per-s", 10**6, "--bytes-per-s", 10**9, "--backlog", 10**6)
broker, journal = (RabbitMq if IS_RABBITMQ else Nats)(group, "van", "bus"), Path(f"{group.root}/journal")


def start():
    bridge = broker.bridge("fleet/+/reports", "--journal", journal)
    bridge.echo = threading.Thread(target=sys.stderr.writelines, args=[bridge.stderr], daemon=True)
    bridge.echo.start()
    return bridge


def await_notes(record, count):
    ends = time.monotonic() + 120
    while journal.read_text().count(record) < count and time.monotonic() < ends:
        time.sleep(0.002)
    need(record in journal.read_text(), f"the journal has no {record}")


def stop(bridge):
    bridge.terminate()
    bridge.echo.join()
    need(bridge.wait() == 0, f"the bridge exited with {bridge.returncode}")


stop(start())
for _ in range(RESTARTS):
    for _ in range(AT_A_TIME):
        broker.publish("fleet/van/reports", "opened")
    bridge = start()
    await_notes("Acknowledging", 3)
    stop(bridge)
bridge, published = start(), AT_A_TIME * RESTARTS
until(lambda: group.await_count("van", 1) >= published, 120)

numbered = [f"m{it}" for it in range(30)]
with group.paused():
    for text in numbered[:25]:
        broker.publish("fleet/bus/reports", text)
    # NATS sends them again meanwhile, by the same connection.
    time.sleep(5)
wait_for(
    "the bus's first messages", lambda: set(group.run("query", "bus").stdout.split()) >= {*numbered[:25]}
)
wait_for(
    "their acknowledgement",
    lambda: journal.read_text().rfind("Acknowl") > journal.read_text().rfind("Sending"),
)
noted = journal.read_text().count("Sending")
with group.paused():
    for text in numbered[25:]:
        broker.publish("fleet/bus/reports", text)
    await_notes("Sending", noted + 1)
    bridge.kill()
    bridge.wait()
group.await_health()
bridge = start()
until(lambda: set(group.run("query", "bus").stdout.split()) == set(numbered), 120)
stop(bridge)

saved = Counter(group.must("query", "van").split() + group.must("query", "bus").split())
lines = Path(f"{broker.rejects}.doubtful").read_text().splitlines()
listed = Counter(base64.b64decode(json.loads(it)["payload"]).decode() for it in lines)
wanted = Counter(numbered + ["opened"] * published)
lost, unlisted = wanted - saved, saved - wanted - listed
verdict(
    lost or unlisted or IS_RABBITMQ and saved["opened"] != published,
    f"lost: {dict(lost)}; saved again: {dict(saved - wanted)}, and of those unlisted: {dict(unlisted)}",
)
