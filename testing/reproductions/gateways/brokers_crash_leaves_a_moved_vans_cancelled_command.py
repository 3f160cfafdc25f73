"""A van's command is cancelled by force, and the bridge empties its topic. Mosquitto crashes before its next save, and the van
is moved to another gateway during that outage. The broker comes back with the cancelled command, which the bridge must take away.

With --control the van is not moved."""

import signal
import sys
import time

from group import Group, verdict, wait_for
from mqtt import Broker
from stores_rig import until

TOPIC = "fleet/van/command"
group = Group([2, 2, 1]).found()
broker = Broker(group, "van", "bus", settings=f"persistence true\npersistence_location {group.root}/\n")
group.must("credential", "issue", "sender", "dispatch")
group.must("credential", "issue", "gateway", "yard")
broker.bridge("fleet/+/reports", "--commands", "fleet/+/command", "--results", "fleet/+/result")
group.must("command", "send", "van", "--key", "order", "--payload", "unlock")
wait_for("the command", lambda: broker.retained(TOPIC))
broker.process.send_signal(signal.SIGUSR1)
next(line for line in broker.log if "Saving" in line)
group.must("command", "cancel", "van", "--key", "order", "--force")
wait_for("an empty topic", lambda: not broker.retained(TOPIC))
time.sleep(2)

broker.process.kill()
broker.process.wait()
if "--control" not in sys.argv:
    group.must("enroll", "van", "--replace", "--gateway", "yard")
broker.start()
# The bridge asks about the van as soon as it has a broker.
group.must("command", "send", "bus", "--payload", "hoot")
wait_for("the bus's command", lambda: broker.retained("fleet/bus/command"))
is_emptied = until(lambda: not broker.retained(TOPIC), 15)
verdict(not is_emptied, f"the van's topic has {broker.retained(TOPIC)[:140]!r}")
