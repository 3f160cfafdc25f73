"""A provisioner adds five servers, and a split puts a child on them. They are down for 10 s while
`recover` runs. No disk is lost.

`recover` insists on an answer only from the servers in the root key's folder. It leaves these five out,
takes their child for a thief's invention, and replaces it: the child's acknowledged reports are gone. With
`--thief` they are all running, and a stolen server has spread a directory that does not list them. With
`--control` they were added beside the root key, and `recover` refuses until they answer."""

import json
import shutil
import subprocess as sp
import sys
import threading
import time

from group import BINARY, verdict
from rig import Rig

group = Rig([1, 1, 1, 1, 2]).found()
group.must("credential", "issue", "provisioner", "ops")
elsewhere, new = f"{group.root}/ops", [7, 8, 9, 10, 11]
for site, server in enumerate(new, 1):
    if "--control" in sys.argv:
        group.add(f"s{site}")
        continue
    group.config = lambda server: f"{elsewhere if server in new else group.dir}/servers/{server}/server.toml"
    sp.run(
        [
            BINARY,
            "--dir",
            elsewhere,
            "add",
            "--site",
            f"s{site}",
            "--listen",
            ",".join(group.addresses(server)),
            "--provisioner",
            f"{group.dir}/credentials/ops.provisioner",
            "--credentials",
            f"{group.dir}/admin",
            "--api",
            group.addresses(1)[2],
        ],
        check=True,
        capture_output=True,
    )
    group.tune(server)
    group.start(server)
group.await_health()

# The planner gives a child to the least busy servers, which are the new ones. It may take them a split or two.
names = (f"van-{n}" for n in range(100))
for root in range(6):
    group.must("split", root)
    child = next(
        (it for it in group.status()["shards"] if it["parent"] == root and it["voters"] == new), None
    )
    if child:
        break
else:
    sys.exit("set-up failed: no child is on the five new servers")
child = child["id"]["shard"]
for van in names:
    group.must("enroll", van, "--home", f"s{min(root + 1, 5)}")
    if f"in shard {child}\n" in group.must("vehicle", van):
        break
else:
    sys.exit("set-up failed: no vehicle is in that child")
assert group.send(van, [f"report {n}" for n in range(50)], 1)
print(f"shard {child} on servers {new} has {group.count_reports(van, 1)} reports of {van}")

if "--thief" in sys.argv:
    group.kill(6)
    shutil.rmtree(group.data(6))
    founding = json.load(open(path := f"{group.dir}/servers/6/founding.json"))
    json.dump({**founding, "version": 10**6}, open(path, "w"))
    group.start(6)
    time.sleep(5)
    group.kill(6)
    done = group.run("recover", 6, timeout=60)
else:
    group.kill(*new)
    threading.Timer(10, group.start, new).start()
    done = group.run("recover", timeout=40)
print(f"recover: exit {done.returncode}", done.stdout, done.stderr, sep="\n")

time.sleep(20)
status, read = group.show("afterwards"), group.count_reports(van, 1)
took = group.send(van, ["another"], 1, patience=10)
print(
    "a new report was acknowledged:",
    took,
    "".join(group.run("query", van, "--last", 1, "--format", "json").stdout.split()),
)
is_refused = done.returncode == 1
verdict(
    read != 50 and not (read is None and is_refused),
    f"a query answers with {read} of 50 acknowledged reports; the group is called {status.get('condition')}",
)
