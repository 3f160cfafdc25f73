"""The bridge has one `--api` address. That server is removed, and still runs."""

import time

from group import Group, verdict
from mqtt import Broker

group = Group([2, 2, 2]).found()
broker = Broker(group, "van")
broker.bridge("fleet/+/reports", "--api", group.addresses(6)[2])
broker.publish("fleet/van/reports", "before")
assert broker.await_reports("van", "before")
time.sleep(2)
group.must("remove", 6, "--yes")
group.await_health()
broker.publish("fleet/van/reports", "after")
verdict(
    all("after" not in broker.await_reports("van", "after") for _ in range(3)),
    "a message followed the removal",
)
