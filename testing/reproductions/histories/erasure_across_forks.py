"""Disks go back to snapshots unnoticed, and run on. A restore is given both sides' disks, and one side has erased a van. That must
cover just the reports from before it, whatever their numbers.

`earlier` (bug 1640): the first side erased it, and the second is kept. `later` (1641): the second erased it, and the first is kept.
`part`: that erasure spared a report which both sides have, so it must spare all after that.
`split`: the kept side splits the shard (1802). `split-both`: each side does. `split-before`: it had split before the snapshots (1940)."""

import shutil
import sys

from group import need, verdict
from https import call
from restore_rig import wait_for
from survivors_rig import Survivors


def split():
    group.must("split", 0)
    group.await_health()


def live(side, count, is_kept):
    if "split-both" in sys.argv or ("split" in sys.argv and is_kept):
        split()
    need(group.report("van", sent := [f"{side}{n}" for n in range(count)], patience=90), "acks")
    if not is_kept:
        if is_partial:
            erase = lambda: call(group, 1, "admin", "POST", f"/v1/sessions/{session}/erase", {"below": 1})
            wait_for("the erasure", lambda: erase() == (200, {"waiting_for": []}))
        else:
            group.must("erase", "van", "--yes")
        need(group.report("van", ["lost"], patience=90), "an ack")
    need(group.report("witness", [side], patience=90), "an ack")
    return sent


group, keeps_the_first = Survivors(), "later" in sys.argv
is_partial, session = "part" in sys.argv, group.van
group.enroll("witness")
if "split-before" in sys.argv:
    split()
need(group.report("van", ["shared"], patience=90), "an ack")
group.take_cold_copy(snapshot=True)
earlier = live("first", 20, keeps_the_first)
if keeps_the_first:
    group.outrank_the_next_fork()
first_term = group.term()
group.stop()
first = [shutil.copytree(group.data(it), f"{group.root}/first{it}") for it in group.copied]
group.start(*group.copied)
group.return_to_cold_copy()
group.await_health()
sent = live("second", 10, not keeps_the_first)
if not keeps_the_first:
    group.elect_beyond(first_term + 2)
group.restore_and_tidy(disks=[*first, *map(group.data, group.copied)])
kept, other = ("first", "second") if keeps_the_first else ("second", "first")
witness = group.query("witness", "--skip-lost")
need(witness == ([kept], 0), f"the witness has {witness}")
left = group.query("van", "--skip-lost")
due = ["shared", *earlier] if is_partial else [] if keeps_the_first else sent
verdict(left != (due, 0), f"the van has {left}")
