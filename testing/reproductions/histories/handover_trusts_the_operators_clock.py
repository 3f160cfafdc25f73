"""docs/erasure.md and docs/access.md: the time of `erase --until` and of `--since` must have passed.

Only the operator's machine has a wrong clock, which is an hour fast. `--since` takes a sale that is still to come, so the buyer is
given the seller's reports from before it. `erase --until 10min` destroys reports that are seconds old. With --control it is right."""

import os
import time
from pathlib import Path

from group import is_refused, need, verdict
from restore_rig import Fleet
from steps import CONTROL, say

g = Fleet([1] * 5, shim=True).found()
g.enroll("van")
(sheet := Path(g.root, "sold.csv")).write_text("name\nvan\n")
g.dial("clock", 0 if CONTROL else 3600, "operator")


def as_the_operator(*args):
    os.environ.update(LD_PRELOAD=g.shim, DIALS=f"{g.root}/dialoperator")
    done = say(g, *args)
    del os.environ["LD_PRELOAD"]
    return done


need(g.report("van", ["first"]), "acks")
sale, folder, wrong = int(time.time() * 1000) + 1800_000, f"{g.root}/buyer", []
issued = as_the_operator(
    "credential", "issue", "reader", "buyer", "--vehicles", sheet, "--since", sale, "--out", folder
)
need(g.report("van", ["second"]), "acks")
if not is_refused(issued, "still to come") and (seen := g.query("van", "--credentials", folder)[0]):
    wrong.append(f"half an hour before the sale, the buyer is given {seen}")
is_refused(as_the_operator("erase", "van", "--until", "10min", "--yes"), "still to come")
if (left := g.query("van")[0]) != ["first", "second"]:
    wrong.append(f"of the last ten minutes, the erasure leaves {left}")
verdict(wrong, "; ".join(wrong) or "nothing was given or destroyed")
