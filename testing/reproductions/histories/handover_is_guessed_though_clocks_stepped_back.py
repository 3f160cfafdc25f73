"""P578: `erase --until` refuses a time across which the group's clocks stepped back.

It refuses only if the van's own dates are out of order. A van is sold, and then the clocks are ten minutes slow for a moment,
in which its buyer's first reports come. Once the clocks are right, `erase --until` the sale destroys those reports.

With `fast`, the clocks are fast during the seller's last reports, and are set right before the sale. `--since` then gives those
reports to the buyer, and `erase --until` leaves them. With --control the clocks stay right."""

import sys
import time
from pathlib import Path

from group import is_refused, verdict, wait_for
from https import call
from restore_rig import Fleet
from steps import CONTROL, need, say

g = Fleet([1] * 5, shim=True).found()
g.enroll("van")
(sheet := Path(g.root, "sold.csv")).write_text("name\nvan\n")
now = lambda: int(time.time() * 1000)


def report(*lines):
    need(g.report("van", lines, patience=90), "acks")


def set_clocks(seconds):
    g.dial("clock", seconds := 0 if CONTROL else seconds, *g.servers)
    date = lambda it: call(g, it, "admin", "GET", "/v1/status")[1]["date"] or 0
    wait_for("the step", lambda: all(abs(date(it) - now() - seconds * 1000) < 5000 for it in g.servers), 120)
    g.enroll(f"other-{now()}")  # A log has a step only from its next entry.


def moment():
    time.sleep(3)
    chosen = now()
    time.sleep(3)
    return chosen


report("seller-1")
if "fast" in sys.argv:
    set_clocks(600)
    report("seller-2", "seller-3")
    set_clocks(0)
    sale = moment()
    report("buyer-1", "buyer-2")
else:
    sale = moment()
    set_clocks(-600)
    report("buyer-1", "buyer-2")
    set_clocks(0)
report("buyer-3")

bought, wrong = ["buyer-1", "buyer-2", "buyer-3"], []
folder = f"{g.root}/buyer"
issued = say(
    g, "credential", "issue", "reader", "buyer", "--vehicles", sheet, "--since", sale, "--out", folder
)
if not is_refused(issued, "stepped back") and (seen := g.query("van", "--credentials", folder)[0]) != bought:
    wrong.append(f"the buyer is given {seen}")
if not is_refused(say(g, "erase", "van", "--until", sale, "--yes"), "stepped back"):
    wrong += [] if (left := g.query("van")[0]) == bought else [f"the erasure leaves {left}"]
verdict(wrong, "; ".join(wrong) or "the time was refused, or divided the reports rightly")
