"""Mosquitto crashes and goes back to a save from which the bridge has since passed on 40,000 messages, more than its
journal knows by their ids. Each that is saved again must be listed as doubtful."""

from pathlib import Path

from group import Group, need, verdict, wait_for
from mqtt import Broker

TOTAL, AT_A_TIME = 40_000, 1000
TOPIC = b"fleet/van/reports"
group = Group([2, 2, 1]).found()
group.must("quota", "--reports-per-s", 10**6, "--bytes-per-s", 10**9, "--backlog", 10**6)
broker = Broker(group, "van", settings=f"persistence true\npersistence_location {group.root}/\n")


def await_last(text: str) -> None:
    wait_for(f"message {text}", lambda: group.must("query", "van", "--last", 1).strip() == text, 600)


bridge = broker.bridge()
bridge.terminate()
bridge.wait()
for first in range(0, TOTAL, AT_A_TIME):
    bodies = [bytes([0, len(TOPIC)]) + TOPIC + b"\0\1%d" % it for it in range(first, first + AT_A_TIME)]
    broker.link.sendall(b"".join(bytes([0x32, len(it)]) + it for it in bodies))
    with broker.link.makefile("rb") as acks:
        need(len(acks.read(4 * AT_A_TIME)) == 4 * AT_A_TIME, "the broker's acks")
# It saves as it stops.
broker.process.terminate()
broker.process.wait()
broker.start()

broker.bridge()
await_last(str(TOTAL - 1))
broker.process.kill()
broker.process.wait()
broker.start()
broker.publish(TOPIC.decode(), "end")
await_last("end")

saved, doubtful = group.must("query", "van").split(), Path(f"{broker.rejects}.doubtful")
repeats, listed = len(saved) - len(set(saved)), doubtful.read_text().count("\n") if doubtful.exists() else 0
verdict(listed < repeats, f"{repeats} messages were saved twice, and {listed} are listed as doubtful")
