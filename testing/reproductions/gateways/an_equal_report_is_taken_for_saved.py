"""While the bridge runs, a vehicle gets a tracker of its own, sends one report, and is given back. Its next message
has the same bytes as that report. The bridge has never sent it, so it must be saved."""

from group import Group, verdict
from mqtt import Broker

group = Group([2, 2, 2]).found()
broker = Broker(group, "van")
broker.bridge()
broker.publish("fleet/van/reports", "on")
assert broker.await_reports("van", "on")
group.must("enroll", "van", "--replace")
assert group.send("van", ["off"], via=1)
group.must("enroll", "van", "--replace", "--gateway", "depot")
broker.publish("fleet/van/reports", "off")
broker.publish("fleet/van/reports", "end")
saved = broker.await_reports("van", "end")
verdict(saved != ["on", "off", "off", "end"], f"the van has {saved}")
