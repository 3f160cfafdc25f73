"""The broker has 400,000 messages for a bridge that was away. Mosquitto 2.0.11 sends them far ahead of their
acknowledgements. Each must be saved once. With `restart`, the broker is also stopped cleanly and started again meanwhile.
With `kill`, the broker is slow to read acknowledgements, and the bridge is killed five times."""

import collections
import json
import signal
import sys
import time

from group import Group, need, verdict, wait_for
from mqtt import Broker

VANS, AT_A_TIME, ROUNDS = 32, 1000, 400
group = Group([2, 2, 1]).found()
group.must("quota", "--reports-per-s", 10**6, "--bytes-per-s", 10**9, "--backlog", 10**6)
settings = f"persistence true\npersistence_location {group.root}/\n"
broker = Broker(group, *(f"v{n}" for n in range(VANS)), settings=settings)


def publish(numbers: range) -> None:
    topics = ((f"fleet/v{it % VANS}/reports".encode(), str(it).encode()) for it in numbers)
    bodies = [len(topic).to_bytes(2, "big") + topic + b"\0\1" + text for topic, text in topics]
    broker.link.sendall(b"".join(bytes([0x32, len(it)]) + it for it in bodies))
    with broker.link.makefile("rb") as acks:
        need(len(acks.read(4 * len(bodies))) == 4 * len(bodies), "the broker's acks")


def last_of_a_van() -> int:
    return int(group.must("query", f"v{VANS - 1}", "--last", 1) or -1)


def await_last(patience_s: float) -> None:
    """Or until nothing has been saved for that long."""
    last, moved_at = -1, time.monotonic()
    while last != total - 1 and time.monotonic() < moved_at + patience_s:
        if (now := last_of_a_van()) != last:
            last, moved_at = now, time.monotonic()
        time.sleep(0.3)


bridge = broker.bridge()
bridge.terminate()
bridge.wait()
total = AT_A_TIME * ROUNDS
for first in range(0, total, AT_A_TIME):
    publish(range(first, first + AT_A_TIME))
bridge = broker.bridge()
wait_for("the first batches", lambda: last_of_a_van() > 12_000)
with group.paused():
    # As in a short outage. The broker gets further ahead meanwhile, but no verdict rests on how far.
    time.sleep(5)
    if "restart" in sys.argv:
        broker.process.terminate()
        broker.process.wait()
        broker.start()
    elif "kill" in sys.argv:
        broker.process.send_signal(signal.SIGSTOP)
if "kill" in sys.argv:
    await_last(patience_s=5)
    bridge.kill()
    bridge.wait()
    broker.process.send_signal(signal.SIGCONT)
    bridge = broker.bridge()
for mark in (60_000, 130_000, 200_000, 300_000) * ("kill" in sys.argv):
    wait_for(f"message {mark}", lambda mark=mark: last_of_a_van() > mark, 300)
    bridge.kill()
    bridge.wait()
    bridge = broker.bridge()

await_last(patience_s=120)
counts = collections.Counter(json.loads(it)["payload"] for it in group.must("feed").splitlines())
verdict(
    len(counts) != total or counts.total() != total,
    f"of {total} messages, {len(counts)} were saved, as {counts.total()} reports",
)
