"""A running bridge's clock is an hour slow for a few seconds, in which it saves one message. The clock is then put right.
At the first message of any other vehicle that an earlier bridge has written for, it exits, and says that a bridge which
has long since stopped has taken over. The servers' clocks are always right. With --control so is the bridge's."""

import os
import sys

from group import need, verdict
from mqtt import Broker
from rig import Rig

group = Rig([2, 2, 1], shim=True).found()
broker = Broker(group, "van", "bus")
bridge = broker.bridge()
broker.publish("fleet/bus/reports", "first")
need("first" in broker.await_reports("bus", "first"), "the first bridge saves nothing")
bridge.terminate()
bridge.wait()

os.environ.update(LD_PRELOAD=group.shim, DIALS=f"{group.root}/dial9")
bridge = broker.bridge()
del os.environ["LD_PRELOAD"]
for text, offset in ("before", ""), ("during", "" if "--control" in sys.argv else -3600), ("after", ""):
    group.dial("clock", offset, 9)
    broker.publish("fleet/van/reports", text)
    need(text in broker.await_reports("van", text), f"{text} is not saved")
broker.publish("fleet/bus/reports", "second")
saved, status = broker.await_reports("bus", "second"), bridge.poll()
bridge.kill()
verdict(
    status is not None,
    f"the bus has {saved}, and the only bridge has exit status {status}: {bridge.stderr.read()}",
)
