"""A gateway's part is saved, and the answer is lost. The vehicle gets a tracker of its own before the second try. A gateway
that is refused keeps the reports, to be sent again.

With `unfinalised`, the group's upgrade from 0.2.0 has yet to be finalised."""

import sys

from group import BINARY, Group, need, verdict
from https import call
from previous_release import previous
from stores_rig import until

if "unfinalised" in sys.argv:
    group = Group([2, 2, 1], binary=previous(release="0.2.0")).found()
    group.binary = BINARY
    group.install(BINARY)
    group.await_health()
else:
    group = Group([2, 2, 1]).found()
group.must("credential", "issue", "gateway", "depot")
group.must("enroll", "van", "--gateway", "depot")
session = call(group, 1, "admin", "GET", "/v1/vehicles/van")[1]["session"]
batch = {"writer": 1, "parts": [{"session": session, "next": 0, "hash": "0" * 32, "reports": ["aGk="]}]}
outcomes = []


def is_answered():
    status, answer = call(group, 1, "credentials/depot.gateway", "POST", "/v1/batches", batch)
    outcomes.append(answer["parts"][0]["status"] if status in (200, 409) else "try_again")
    return outcomes[-1] != "try_again"


need(until(lambda: is_answered() and outcomes[-1] == "saved", 60), "the first try")
group.must("enroll", "van", "--replace")
need(until(is_answered, 60), "the second try")
verdict(outcomes[-1] != "saved", f"the second try was answered {outcomes[-1]}")
