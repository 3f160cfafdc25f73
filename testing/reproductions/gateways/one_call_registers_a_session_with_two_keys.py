"""A factory makes a tracker for `van` twice, each with a key of its own, and registers both in one POST /v1/vehicles.

Once the call is done, the vehicles in it are registered. So it must be refused, as two calls are."""

import json
import shutil
import subprocess as sp

from group import Group, verdict
from https import call

group, trackers = Group([2, 2, 1]), []
for copy in "ab":
    folder = shutil.copytree(group.dir, f"{group.root}/{copy}")
    said = sp.run(
        [group.binary, "--dir", folder, "enroll", "van"], check=True, capture_output=True, text=True
    ).stdout
    key = json.load(open(f"{folder}/vehicles/van/credentials.json"))["certificate"]["public"]
    trackers.append({"name": "van", "session": said.split("session ")[1][:16], "public_key": key})
group.found()
status, answer = call(group, 1, "admin", "POST", "/v1/vehicles", trackers)
assert status in (200, 409), answer
second = "--credentials", f"{group.root}/b/vehicles/van/credentials.json", "--to", group.addresses(1)[0]
sent = group.run("send", *second, "--patience", 10, input="hello\n")
verdict(
    status == 200 and sent.returncode,
    f"the call got {status}, and the second tracker: {sent.stderr.strip()[:120]}",
)
