"""A sink is cut off from its broker, so a new one is started elsewhere. The link then heals. The old sink must stop, and
the new one must go on."""

from erasure_rig import until
from group import Group, need, verdict
from readers_rig import Kafka, Link

g = Group([1] * 5).found()
g.must("enroll", "van")
kafka = Kafka(g)
# The broker names its own port in its answers.
port_of = lambda address: int(address.split(":")[1]).to_bytes(4, "big")
link = Link(edit=lambda data: data.replace(port_of(kafka.broker.address), port_of(by_link)))
by_link = link.to(f"127.0.0.1:{kafka.broker.port}")


def deliver(total):
    need(g.send("van", range(10), via=1), "send")
    until(lambda: len(kafka.records()) == total, 120, "the reports")


old = kafka.sink("old", "--share", "1/12", brokers=by_link)
deliver(10)
link.cut()
until(lambda: "trying again" in old.said(), 120, "the old sink to notice")
new = kafka.sink("new", "--share", "1/12")
deliver(20)
link.is_cut = False
until(lambda: old.poll() is not None or new.poll() is not None, 120, "a sink to stop")
deliver(30)
verdict(
    "taken over" not in old.said() or new.poll() is not None,
    f"the old sink's exit is {old.poll()}, and the new one's {new.poll()}",
)
