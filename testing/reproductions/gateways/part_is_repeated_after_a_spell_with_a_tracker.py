"""A gateway's part is saved, and the answer is lost. The vehicle gets a tracker of its own, and is given back. The gateway
then sends the part again and obeys the answer, as its guide says.

With `busy`, the tracker saves two reports. With `unsaved`, the first try is lost instead, the tracker saves the same bytes,
and the gateway asks for the position before its second try."""

import sys

from group import Group, need, verdict
from https import call
from stores_rig import until

group = Group([2, 2, 1]).found()
group.must("credential", "issue", "gateway", "depot")
group.must("enroll", "van", "--gateway", "depot")
session = call(group, 1, "admin", "GET", "/v1/vehicles/van")[1]["session"]
part = {"session": session, "next": 0, "hash": "0" * 32, "reports": ["aGk="]}


def is_saved(part=part):
    status, answer = call(
        group, 1, "credentials/depot.gateway", "POST", "/v1/batches", {"writer": 1, "parts": [part]}
    )
    outcome = answer["parts"][0] if status in (200, 409) else {"status": None}
    if outcome["status"] in ("conflict", "passed"):
        part.update(next=outcome["next"], hash=outcome["hash"])
    return outcome["status"] == "saved"


question = {"session": session}
is_lost = "unsaved" in sys.argv
trackers = ["hi"] if is_lost else ["a", "b"] if "busy" in sys.argv else []
need(until(lambda: is_saved(question if is_lost else part), 60), "the first try")
group.must("enroll", "van", "--replace")
need(not trackers or group.send("van", trackers, via=1), "the tracker's reports")
group.must("enroll", "van", "--replace", "--gateway", "depot")
need(not is_lost or until(lambda: is_saved(question), 60), "the question")
need(until(is_saved, 60), "the second try")
saved = group.must("query", "van").split()
verdict(saved != ["hi", *trackers], f"the van has {saved}")
