"""The broker has 300 MB for a bridge that was away, and has the guide's window of 8,000 messages, which is 8 MB of these.
The bridge's memory must not grow with the backlog.
It shows only with a broker that overruns its window, as Debian 12's Mosquitto 2.0.11 does."""

import re
import threading

from group import Group, need, verdict, wait_for
from mqtt import Broker

VANS, AT_A_TIME, TOTAL = 32, 1000, 300_000
group = Group([2, 2, 1]).found()
group.must("quota", "--reports-per-s", 10**6, "--bytes-per-s", 10**9, "--backlog", 10**6)
broker = Broker(group, *(f"v{n}" for n in range(VANS)))


def last_saved():
    return int(group.must("query", f"v{VANS - 1}", "--last", 1)[:7] or -1)


def publish(numbers):
    topics = (
        (f"fleet/v{it % VANS}/reports".encode(), f"{it:07}".ljust(1000, "x").encode()) for it in numbers
    )
    bodies = [len(topic).to_bytes(2, "big") + topic + b"\0\1" + text for topic, text in topics]
    broker.link.sendall(b"".join(bytes([0x32, len(it) % 128 + 128, len(it) // 128]) + it for it in bodies))
    with broker.link.makefile("rb") as acks:
        need(len(acks.read(4 * len(bodies))) == 4 * len(bodies), "the broker's acks")


def start():
    bridge = broker.bridge()
    threading.Thread(target=bridge.stderr.read, daemon=True).start()
    return bridge


bridge = start()
bridge.terminate()
bridge.wait()
for first in range(0, TOTAL, AT_A_TIME):
    publish(range(first, first + AT_A_TIME))
bridge = start()
wait_for("the backlog to be saved", lambda: last_saved() == TOTAL - 1, 600)
with open(f"/proc/{bridge.pid}/status") as status:
    peak = int(re.search(r"VmHWM:\s*(\d+)", status.read())[1]) // 1000
saved = sum(group.await_count(f"v{n}", 1) for n in range(VANS))
verdict(peak > 250 or saved != TOTAL, f"the bridge's memory reached {peak} MB, and it saved {saved} reports")
