"""A group has had one `rekey`, which finished. A site is added later. Its new shard has seen no rekey, so
WrenfieldRekeyPending pages, on a healthy group, until somebody rekeys again. Run it in the checkout, with
`prometheus` on the PATH."""

import sys
import time

from group import Group, verdict
from watcher import Watcher

ALERT = "WrenfieldRekeyPending"
group = Group([2, 2, 2]).found()
watcher = Watcher(group, range(1, 8))
group.must("rekey")
time.sleep(10)
if ALERT in watcher.alerts():
    sys.exit("set-up failed: the rekey has not finished")
group.must("add", "--site", "s4", "--location", "4,0", "--listen", ",".join(group.addresses(7)))
group.tune(7)
group.start(7)
group.must("add", "--resume", 7)
group.must("status", "--wait")
time.sleep(70)
state = watcher.alerts().get(ALERT)
verdict(state == "firing", f"status says {group.status().get('condition')}, and {ALERT} is {state}")
