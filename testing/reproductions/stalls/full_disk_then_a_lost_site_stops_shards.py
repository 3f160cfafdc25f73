"""One disk is full, and then a site of two servers goes down. The operator makes room on the full disk. Three sound voters
with room, in two sites, have run throughout. Before bug 806's fix reads went on, and acks resumed (P179)."""

import os
import time

from full_rig import one_full_disk
from group import verdict

group = one_full_disk()
group.say("status")
group.say("safe-to", "stop", 1, 2)
group.power_off(1, 2)
time.sleep(8)
read = group.count_reports("van", 3)
os.remove(group.filler)
acked = group.send("van", ["after"], 3, patience=60)
group.say("status", most=2500)
verdict(
    read is None or not acked, f"with the site down a query gave {read}; after room was made, ack: {acked}"
)
