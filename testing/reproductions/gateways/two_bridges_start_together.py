"""A van publishes on two topics, and its gateway starts a bridge for each in the same second. Each takes the other's
message for a repeat of an equal one of its own. A bridge that exits leaves its messages with the broker."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from group import Group, need, verdict
from mqtt import Broker

broker, topics = Broker(Group([2, 2, 1]).found(), "van"), ["door", "ignition"]
time.sleep(1.05 - time.time() % 1)
with ThreadPoolExecutor() as pool:
    bridges = list(pool.map(lambda it: broker.bridge(f"fleet/+/{it}"), topics))
published = [(it, f"hello-{it}") for it in topics] + [(it, value) for value in "1010" for it in topics]
for topic, text in published:
    broker.publish(f"fleet/van/{topic}", text)
    time.sleep(0.7)
for bridge in bridges:
    bridge.terminate()
    bridge.wait()
for topic in topics:
    bridge = broker.bridge(f"fleet/+/{topic}")
    broker.publish(f"fleet/van/{topic}", f"end-{topic}")
    saved = broker.await_reports("van", f"end-{topic}")
    need(f"end-{topic}" in saved, "a lone bridge saved nothing")
    bridge.terminate()
    bridge.wait()
missing = Counter(text for _, text in published) - Counter(saved)
verdict(bool(missing), f"{dict(missing)} are missing, and the van has {saved}")
