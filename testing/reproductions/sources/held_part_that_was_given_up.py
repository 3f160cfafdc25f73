"""Bug 1344. A gateway misses the answer to a part, and the operator then gives up that report. The gateway sends the part again and obeys
the answer, which must not be that the report is saved already. Another van's next part must be saved with no conflict.

With `revoked`, the vehicle is revoked first. The answer must then be `doubtful`, since a refusal would pass for unsaved."""

import base64
import glob
import os
import sys

from group import need, verdict
from https import call
from sources_rig import Group
from stores_rig import until

group = Group([1] * 5).found().with_archive("1s")
group.must("credential", "issue", "gateway", "depot")
conflicts = []


def save(van, report, at):
    """Returns the position after it."""
    session = until(lambda: call(group, 1, "admin", "GET", f"/v1/vehicles/{van}")[1].get("session"), 120)
    part = {"session": session, "reports": [base64.b64encode(report).decode()], **at}

    def try_once():
        batch = {"writer": 1, "parts": [part]}
        status, answer = call(group, 1, "credentials/depot.gateway", "POST", "/v1/batches", batch)
        outcome = answer["parts"][0] if status in (200, 409) else {"status": None}
        position = {it: outcome.get(it) for it in ("next", "hash")}
        if outcome["status"] == "conflict":
            conflicts.append(van)
            part.update(position)
        return outcome["status"] == "saved" and position

    need(position := until(try_once, 120), "a part to be saved")
    return position


start, ends = {"next": 0, "hash": "0" * 32}, {}
for van in "holder", "other":
    group.must("enroll", van, "--gateway", "depot")
    ends[van] = save(van, b"first", start)
group.await_archived()
for it in glob.glob(f"{group.lake}/group-{group.id}/shard-*/*.parquet"):
    os.remove(it)


def has_given_up_both():
    errors = [group.query(van)[1] for van in ends]
    if all("abandoned" in str(it) for it in errors):
        return True
    group.run("unsafe-recover", "--history", "--yes")


need(until(has_given_up_both, 300), "the objects to be given up")
if "revoked" in sys.argv:
    group.must("revoke", "holder")
    session = call(group, 1, "admin", "GET", "/v1/vehicles/holder")[1]["session"]
    batch = {"writer": 1, "parts": [{"session": session, "reports": ["Zmlyc3Q="], **start}]}
    answers = []

    def is_answered():
        answers.append(call(group, 1, "credentials/depot.gateway", "POST", "/v1/batches", batch))
        return answers[-1][0] in (200, 409)

    need(until(is_answered, 120), "an answer")
    verdict((status := answers[-1][1]["parts"][0]["status"]) != "doubtful", f"the part is {status}")
save("holder", b"first", start)
save("other", b"second", ends["other"])
left = [group.query(van, "--skip-lost")[0] for van in ends]
verdict(
    (left, conflicts) != ([["first"], ["second"]], ["holder"]),
    f"the vans have {left}, after conflicts for {conflicts}",
)
