"""Two regions move to new stores, and their `archive set` commands overlap. Both exit 0, but the slower
one puts the other region back in its old store, with no check of what that lacks. With `control` one
follows the other."""

import subprocess as sp
import sys
import time

from group import noise, verdict
from stores_rig import Bucket, Fleet

group = Fleet([2, 2, 1, 2, 2, 1], ["eu"] * 3 + ["us"] * 3).found()
old, new = ({region: Bucket() for region in ("eu", "us")} for _ in range(2))
for region, store in old.items():
    group.must("archive", "set", store.url, "--region", region, "--after", "1s")
group.enroll("van", "s1")
sent = noise(10)
assert group.report("van", sent)
group.await_archived()

group.must("archive", "pause")
sent += (later := noise(10))
assert group.report("van", later)
group.must("compact")
for region in old:
    new[region].objects.update(old[region].objects)
new["us"].hook = lambda *_: time.sleep(0.7)
move = lambda region: sp.Popen(
    group.command("archive", "set", new[region].url, "--region", region, "--resume-others"),
    stdout=sp.PIPE,
    stderr=sp.STDOUT,
    text=True,
)
moves = {"us": move("us")}
moves["us"].wait() if "control" in sys.argv else time.sleep(0.5)
moves["eu"] = move("eu")
for region in "eu", "us":
    print(f"archive set --region {region}:", moves[region].wait(), moves[region].stdout.read().strip())
new["us"].hook = lambda *_: None

time.sleep(10)
status = group.show("afterwards")
undone = [
    region
    for region in old
    if moves[region].returncode == 0 and status["archive"]["regions"][region] != new[region].url
]
reports, error = group.query("van")
print("query:", error or "")
verdict(
    bool(undone) or reports != sent,
    f"moves that succeeded and have been undone: {undone}; a query gives {len(reports)} of {len(sent)} reports",
)
