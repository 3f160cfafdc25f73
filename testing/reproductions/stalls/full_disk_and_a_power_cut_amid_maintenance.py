"""One disk is full. Another server is stopped for maintenance, and then the power is cut. The four come back."""

import os

from full_rig import one_full_disk, report_for
from group import verdict

group = one_full_disk()
group.say("safe-to", "stop", 1)
group.stop(1)
report_for(group, 10)
group.power_off(2, 3, 4, 5)
group.start(2, 3, 4, 5)
acked = group.send("van", ["after"], 3, patience=60)
os.remove(group.filler)
later = group.send("van", ["later"], 3, patience=15)
group.say("status", most=2500)
verdict(
    not acked,
    f"ack after the power cut: {acked}; after room was made: {later}; a query gives {group.count_reports('van', 3)}",
)
