"""One gateway runs a bridge for each of two topics, with the default --client-id. One is down for a moment, and the
other is given its message."""

from group import Group, verdict
from mqtt import Broker

broker = Broker(Group([2, 2, 2]).found(), "van", "truck")
vans = broker.bridge("vans/+")
vans.terminate()
vans.wait()
trucks = broker.bridge("trucks/+")
broker.publish("vans/van", "from-the-van")
broker.publish("trucks/truck", "from-the-truck")
assert broker.await_reports("truck", "from-the-truck")
trucks.terminate()
trucks.wait()
broker.bridge("vans/+")
saved = broker.await_reports("van", "from-the-van")
verdict(saved != ["from-the-van"], f"the van has {saved}, and the rejects are {broker.rejects.read_text()!r}")
