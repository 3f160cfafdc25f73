"""A later bridge takes a van over. The earlier one then loses the answer to its claim of another vehicle. At the
van's next message the earlier bridge must exit, and the later one go on. In the control no answer is lost."""

import sys
import time

from erasure_rig import until
from group import Group, need, verdict
from mqtt import Broker
from readers_rig import Link

g = Group([1] * 5).found()
broker = Broker(g, "van", "cab")


class Lossy(Link):
    """Breaks a connection in place of passing on the first answer that was held up."""

    is_armed = False

    def pump(self, source, sink, comes_back):
        self.edit = self.drop
        super().pump(source, sink, comes_back)

    def drop(self, data):
        if self.is_armed:
            raise OSError
        return data


def deliver(name, topic, text):
    broker.publish(f"fleet/{name}/{topic}", text)
    return text in broker.await_reports(name, text)


link = Lossy()
old = broker.bridge("fleet/+/door", "--api", link.to(g.addresses(1)[2]))
broker.publish("fleet/cab/door", "")  # It is set aside, but the name has been looked up.
need(deliver("van", "door", "1"), "the first bridge")
new = broker.bridge("fleet/+/ignition")
need(deliver("van", "ignition", "2"), "the takeover")
if "--control" in sys.argv:
    broker.publish("fleet/cab/door", "3")
else:
    # A pause of 0.2 s only makes it easy to break the connection between the claim and its answer.
    for it in 3, 4, 5:
        g.servers[it].send_signal(19)
    broker.publish("fleet/cab/door", "3")
    time.sleep(0.2)
    link.is_armed = True
    for it in 3, 4, 5:
        g.servers[it].send_signal(18)
    time.sleep(1)
    link.is_armed = False
need("3" in broker.await_reports("cab", "3"), "the cab's message")
deliver("van", "door", "4")
broker.publish("fleet/van/ignition", "5")
until(lambda: new.poll() is not None, 5)
verdict(
    new.poll() is not None,
    f"the earlier bridge's exit is {old.poll()}, the later one's {new.poll()}: {new.poll() and new.stderr.read()}",
)
