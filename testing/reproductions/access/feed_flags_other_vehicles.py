"""Two vans of one shard raise alarms. A reader that is limited to one must be told of that one's, and not the other's."""

import json
import sys
from pathlib import Path

sys.path.insert(1, "examples/python")
from handshake import Credentials
from vehicle import Vehicle
from wire import Position

from enrolment import enroll
from group import Group, verdict
from https import call
from one_vehicle import drive
from restore_rig import wait_for

group = Group([2, 2, 1]).found()
vans = list(enroll(group, "van", 6))
ours, theirs = next((a, b) for a in vans for b in vans if a != b and a["session"][:4] == b["session"][:4])
Path(listed := f"{group.root}/acme.csv").write_text(f"name\n{ours['name']}\n")
group.must("credential", "issue", "reader", "acme", "--vehicles", listed)

for van in theirs, ours:
    vehicle = Vehicle(
        Credentials.from_json(van["credentials"]), [b"a report"], Position().after(*[b"lost"] * 5)
    )
    drive(group, vehicle, lambda it=vehicle: not it.held)


def get(path):
    status, answer = call(group, 1, "credentials/acme.reader", "GET", path)
    assert status == 200, answer
    return answer


def pages():
    return [get(f"/v1/feed/{it}") for it in get("/v1/feed")["cursors"]]


wait_for(
    "its own flag", lambda: ours["session"] in json.dumps([it.get("perhaps_incomplete") for it in pages()])
)
if "caught-up" in sys.argv:
    alarms = sum(get(f"/v1/feed/{it['next']}").get("alarms", 0) for it in pages())
    verdict(alarms != 1, f"a reader that has caught up is told of {alarms} alarms")
else:
    seen = json.dumps(pages())
    verdict(theirs["session"] in seen, f"the other van is {theirs['session']}, and the reader got {seen}")
