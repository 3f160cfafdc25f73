"""Two bridges, each with its own journal, take turns at one queue. While the second runs, Mosquitto's packet ids go round.
The second dies with 30 messages unread, and the first takes over again. Its journal has equal messages under those ids, and
must not take them for repeats. It was stopped by SIGTERM, or with `killed` by SIGKILL while it was idle."""

import signal
import socket
import sys
from pathlib import Path

from group import Group, verdict, wait_for
from mqtt import Broker
from readers_rig import get
from stores_rig import until

EARLY, LATE, IDS = 1000, 30, 65_535
group = Group([2, 2, 1]).found()
broker = Broker(group, "van", "bus")
group.must("quota", "--reports-per-s", 10**6, "--bytes-per-s", 10**9, "--backlog", 10**6)


def start(name):
    broker.rejects = Path(f"{group.root}/{name}.jsonl")
    return broker.bridge()


def count(name):
    session = get(group, f"vehicles/{name}")[1]["session"]
    return get(group, f"sessions/{session}")[1]["reports"]


def publish(name, texts):
    """A hundred at a time."""
    topic = f"fleet/{name}/reports".encode()
    bodies = [bytes([0, len(topic)]) + topic + b"\0\1" + it.encode() for it in texts]
    for at in range(0, len(bodies), 100):
        some = bodies[at : at + 100]
        broker.link.sendall(b"".join(bytes([0x32, len(it)]) + it for it in some))
        broker.link.recv(4 * len(some), socket.MSG_WAITALL)


first = start("first")
for total in range(100, EARLY + 1, 100):
    publish("van", ["parked"] * 100)
    wait_for("the first bridge", lambda total=total: count("van") == total)
if "killed" in sys.argv:
    (journal,) = Path(group.root).glob("first.*.journal")
    until(lambda: journal.read_text().endswith('"Confirmed"\n'), 60)
    first.kill()
first.terminate()
first.wait()

second = start("second")
others = IDS - EARLY // 2
publish("bus", [f"at-{it}" for it in range(others)])
wait_for("the second bridge", lambda: count("bus") >= others, 300)
(journal,) = Path(group.root).glob("second.*.journal")
until(lambda: journal.read_text().endswith('"Confirmed"\n'), 10)
second.send_signal(signal.SIGSTOP)
publish("van", ["parked"] * LATE)
second.kill()
second.wait()

start("first")
publish("van", ["moving"])
wait_for("the last message", lambda: "moving" in group.must("query", "van"))
saved = group.must("query", "van").count("parked")
verdict(saved != EARLY + LATE, f"{saved} of {EARLY + LATE} messages are saved")
