"""A gateway's part is saved, and the answer is lost. The vehicle gets a tracker of its own before the second try. A gateway
that is refused keeps the reports, to be sent again.

With `unfinalised`, the group's upgrade from 0.3.0 has yet to be finalised. With `doubted`, an earlier report
of another vehicle is given up between the tries."""

import glob
import os
import sys

from group import BINARY, need, verdict
from history_rig import enroll
from https import call
from previous_release import previous
from restore_rig import Fleet
from stores_rig import until

if "unfinalised" in sys.argv:
    group = Fleet([2, 2, 1], binary=previous(release="0.3.0")).found()
    group.install(BINARY)
    group.await_health()
else:
    group = Fleet([2, 2, 1]).found()
group.must("credential", "issue", "gateway", "depot")
group.must("enroll", "van", "--home", "s1", "--gateway", "depot")
session = call(group, 1, "admin", "GET", "/v1/vehicles/van")[1]["session"]
if "doubted" in sys.argv:
    part = int(session[4:], 16) * 3 >> 48
    other = next(name for name in (f"other{n}" for n in range(99)) if enroll(group, name) == part)
    need(group.report(other, ["lost"], patience=90), "an ack")
    group.with_archive().await_archived()
    objects = glob.glob(f"{group.lake}/group-*/shard-0/*.parquet")
batch = {"writer": 1, "parts": [{"session": session, "next": 0, "hash": "0" * 32, "reports": ["aGk="]}]}
outcomes = []


def is_answered():
    status, answer = call(group, 1, "credentials/depot.gateway", "POST", "/v1/batches", batch)
    outcomes.append(answer["parts"][0]["status"] if status in (200, 409) else "try_again")
    return outcomes[-1] != "try_again"


need(until(lambda: is_answered() and outcomes[-1] == "saved", 60), "the first try")
if "doubted" in sys.argv:
    for it in objects:
        os.remove(it)
    group.query(other)
    group.give_up_objects()
    need(group.query("van", "--skip-lost") == (["hi"], 0), "the part is still there")
group.must("enroll", "van", "--replace")
need(until(is_answered, 60), "the second try")
verdict(outcomes[-1] != "saved", f"the second try was answered {outcomes[-1]}")
