"""A van changes hands in a group whose history is not plain. With `restored`, a restore has lost a span of it, and a
time before or after that must still become a sequence number. With `stepped`, the clocks go back across the time, which must then
be refused, since any number would give away an earlier report or destroy a later one."""

import os
import shutil
import sys
import time
from pathlib import Path

from group import is_refused, verdict, wait_for
from https import call
from restore_rig import Fleet
from steps import need, say

g = Fleet([1] * 5, shim="stepped" in sys.argv).found()
g.enroll("van")
(sheet := Path(g.root, "sold.csv")).write_text("name\nvan\n")


def date() -> int:
    return call(g, 1, "admin", "GET", "/v1/status")[1]["date"] or 0


def report(*lines: str) -> None:
    need(g.report("van", lines, patience=90), "acks")


def moment() -> int:
    """A date of the group's that is after all reports so far, and has passed."""
    chosen = date() + 1000
    wait_for("that date to pass", lambda: min(date(), time.time() * 1000) > chosen + 1000)
    return chosen


def hand_over(when: int) -> list:
    issue = "credential", "issue", "reader", f"buyer-{when}", "--vehicles", sheet, "--since", when
    return [say(g, *issue), say(g, "erase", "van", "--until", when, "--yes")]


report("seller 1")
if "stepped" in sys.argv:
    sale = moment()
    report("buyer 1")
    g.dial("clock", -600, *g.servers)
    wait_for("the step", lambda: 0 < date() < sale - 300_000, 120)
    g.must("enroll", "other")  # A log has a step only from its next entry.
    report("buyer 2")
    guessed = [it.args for it in hand_over(sale) if not is_refused(it, "stepped back")]
    verdict(guessed or len(g.must("query", "van").splitlines()) != 3, f"these guessed: {guessed}")

first_sale = moment()
report("dealer 1")
g.kill(*(servers := list(g.servers)))
copies = [shutil.copytree(g.data(it), f"{g.root}/copy{it}") for it in servers]
g.must_restore("--revoked", os.devnull, disks=copies)
report("dealer 2")
sale = moment()
report("buyer 1")
need(is_refused(say(g, "query", "van", "--until", sale), "abandoned"), "a lost span before the sale")
wrong = []
for when, later in (first_sale, ["dealer 1", "dealer 2", "buyer 1"]), (sale, ["buyer 1"]):
    failed = [it.stderr for it in hand_over(when) if it.returncode]
    left = g.must("query", "van").splitlines()
    wrong += failed + ([] if left == later else [f"the van has {left}"])
verdict(wrong, "; ".join(wrong) or "both times became numbers")
