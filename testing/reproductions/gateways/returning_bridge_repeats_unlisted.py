"""A bridge is stopped by SIGTERM while a van is over its quota, so a bus's messages are saved but not acknowledged. The
bridge that had the queue before it takes it back. Whatever that saves again must be listed.

With --rabbitmq the second bridge has run for a while. With Mosquitto it has acknowledged nothing. --control has no quota."""

import sys
import time
from pathlib import Path

from group import Group, verdict, wait_for
from mqtt import Broker
from other_brokers import RabbitMq, enter_a_namespace

is_rabbit = "--rabbitmq" in sys.argv
if is_rabbit:
    enter_a_namespace()
group = Group([2, 2, 1]).found()
broker = (RabbitMq if is_rabbit else Broker)(group, "van", "bus")
if "--control" not in sys.argv:
    group.must("quota", "--reports-per-s", 1, "--bytes-per-s", 1, "--backlog", 60, "--yes")


def start(name):
    broker.rejects = Path(group.root, f"{name}.jsonl")
    return broker.bridge()


def stop(bridge):
    bridge.terminate()
    assert bridge.wait() == 0


def save(name, *texts):
    for text in texts:
        broker.publish(f"fleet/{name}/reports", text)
    wait_for(texts[-1], lambda: texts[-1] in group.run("query", name).stdout.split(), 60)


bridge = start("first")
save("van", "x" * 50)
save("van", "y" * 100)
save("bus", "early")
stop(bridge)

bridge = start("second")
if is_rabbit:
    save("bus", "s1", "s2")
    time.sleep(2)
broker.publish("fleet/van/reports", "waits")
save("bus", "bus-1", "bus-2", "bus-3")
stop(bridge)

group.must("quota", "--reports-per-s", 1000, "--bytes-per-s", 10**6, "--backlog", 50_000, "--yes")
bridge = start("first")
save("bus", "last")
saved = group.must("query", "bus").split()
listed = sum(it.read_text().count("fleet/bus/") for it in Path(group.root).glob("*.doubtful"))
verdict(len(saved) - len(set(saved)) > listed, f"the bus has {saved}, and {listed} are listed")
