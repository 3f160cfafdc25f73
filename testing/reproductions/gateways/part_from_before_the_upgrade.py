"""A part is saved on 0.2.0, and its answer is lost. The upgrade is finalised, and the vehicle is then taken away and given
back. The gateway sends the part again, and obeys the answer."""

from group import Group, need, verdict
from https import call
from previous_release import previous
from stores_rig import until

group = Group([2, 2, 1], binary=previous(release="0.2.0")).found()
group.must("credential", "issue", "gateway", "depot")
group.must("enroll", "van", "--gateway", "depot")
session = call(group, 1, "admin", "GET", "/v1/vehicles/van")[1]["session"]
part = {"session": session, "next": 0, "hash": "0" * 32, "reports": ["aGk="]}


def is_saved():
    status, answer = call(
        group, 1, "credentials/depot.gateway", "POST", "/v1/batches", {"writer": 1, "parts": [part]}
    )
    outcome = answer["parts"][0] if status in (200, 409) else {"status": None}
    if outcome["status"] == "conflict":
        part.update(next=outcome["next"], hash=outcome["hash"])
    return outcome["status"] == "saved"


need(until(is_saved, 60), "the first try")
group.migrate()
group.await_health()
group.must("enroll", "van", "--replace")
group.must("enroll", "van", "--replace", "--gateway", "depot")
need(until(is_saved, 60), "the second try")
saved = group.must("query", "van").split()
verdict(saved != ["hi"], f"the van has {saved}")
