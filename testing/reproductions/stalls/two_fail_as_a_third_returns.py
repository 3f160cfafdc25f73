"""One server of five is cut off for long enough to be marked away. Two others are cut off at the moment that it returns.
Three sound voters can then hear each other, and none has rebooted, so release 0.1.0 would acknowledge."""

import time

from group import Group, need, verdict
from rig import behind_proxies

group = behind_proxies(Group([1] * 5)).found()
group.must("enroll", "van", "--home", "s1")
group.delay = lambda *ends: None if 5 in ends else 0
# The mark takes 3 s of a leader's ticks. Each ack shows that it has been running.
for _ in range(20):
    need(group.send("van", ["before"], via=1, patience=60), "no ack with one server cut off")
    time.sleep(0.5)
group.delay = lambda *ends: None if {3, 4} & set(ends) else 0
is_acknowledged = group.send("van", ["after"], via=1, patience=15)
group.delay = lambda *ends: 0
need(group.send("van", ["healed"], via=1, patience=60), "no ack once all five are back")
verdict(not is_acknowledged, f"with three sound voters up, acknowledged is {is_acknowledged}")
