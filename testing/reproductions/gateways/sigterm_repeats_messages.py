"""The bridge is stopped with SIGTERM and started again, ten times, while a tracker publishes. Nothing else fails.
The guide says that this repeats nothing."""

import threading
import time

from group import Group, verdict
from mqtt import Broker

broker = Broker(Group([2, 2, 2]).found(), "van")
bridge, sent, is_over = broker.bridge(), [], threading.Event()


def publish():
    while not is_over.wait(0.003):
        sent.append(str(len(sent)))
        broker.publish("fleet/van/reports", sent[-1])


publisher = threading.Thread(target=publish, daemon=True)
publisher.start()
for _ in range(10):
    time.sleep(1)
    bridge.terminate()
    assert bridge.wait(30) == 0
    bridge = broker.bridge()
is_over.set()
publisher.join()
saved = broker.await_reports("van", sent[-1])
verdict(
    saved != sent, f"{len(sent)} were published, and {len(saved)} saved, of which {len(set(saved))} differ"
)
