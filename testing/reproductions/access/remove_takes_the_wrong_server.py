"""A thief edits stolen server 7's founding file, so that honest server 2 has the name "7", and leaves it
running. The operator types the guide's two commands, `remove --now 7` and `rekey --fresh`, beside the root
key. Is the thief out, and server 2 still in? Control: with `control` as the argument, the thief renames
nobody."""

import json
import shutil
import sys
import time

from group import Group, verdict
from https import call

group = Group([3, 2, 2]).found()
group.must("enroll", "van")
group.kill(7)
shutil.rmtree(group.data(7))
path = f"{group.dir}/servers/7/founding.json"
founding = json.load(open(path))
founding["version"] = 10**6
if "control" not in sys.argv:
    founding["layout"]["members"]["2"]["name"] = "7"
json.dump(founding, open(path, "w"))
group.start(7)
time.sleep(6)

removal = group.run("remove", "--now", 7, timeout=20)
rekey = group.run("rekey", "--fresh", timeout=30)
print(removal.stdout, removal.stderr, rekey.stdout, rekey.stderr, sep="")
removed = call(group, 1, "admin", "GET", "/v1/directory")[1]["layout"]["removed"]
thief_serves = group.send("van", ["after the cure"], via=7, patience=8)
verdict(
    2 in removed or rekey.returncode == 0 and removed and thief_serves,
    f"the group has removed {removed}; rekey --fresh exited {rekey.returncode}; the thief's server {'opens' if thief_serves else 'cannot open'} new traffic",
)
