"""With RabbitMQ, a bridge is stopped by SIGTERM while the first message of its connection waits for a quota. A standby takes
the queue, saves more, and dies with two unread messages that equal the first bridge's two. That one returns, and must save them.

With --control the two are not equal."""

import signal
import sys
import time
from pathlib import Path

from group import Group, verdict, wait_for
from other_brokers import RabbitMq, enter_a_namespace

enter_a_namespace()
group = Group([2, 2, 1]).found()
broker = RabbitMq(group, "van", "bus")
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
stop(bridge)

bridge = start("first")
time.sleep(2)
broker.publish("fleet/van/reports", "parked")
save("bus", "open")
stop(bridge)

group.must("quota", "--reports-per-s", 1000, "--bytes-per-s", 10**6, "--backlog", 50_000, "--yes")
bridge = start("standby")
save("bus", "shut")
save("van", "moving")
time.sleep(3)
bridge.send_signal(signal.SIGSTOP)
again = "-again" * ("--control" in sys.argv)
broker.publish("fleet/van/reports", f"parked{again}")
broker.publish("fleet/bus/reports", f"open{again}")
time.sleep(2)
bridge.kill()
bridge.wait()

bridge = start("first")
save("bus", "last")
saved = group.must("query", "bus").split()
verdict(
    f"open{again}" not in saved[saved.index("shut") :],
    f"open, shut, open{again} and last were saved as {saved}",
)
