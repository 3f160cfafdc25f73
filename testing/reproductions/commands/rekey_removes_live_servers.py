"""A provisioner's `add`s are interrupted, and finished with `add --resume` after a later one. Meanwhile
the root key's folder has caught up with the group.

That folder takes the ids that it did not see for removed servers. The next `rekey --fresh` removes them
all, without a question and beyond the two that a shard can spare. With `--control` the root key's folder
catches up only after they have been resumed."""

import subprocess as sp
import sys
import time

from group import BINARY, noise, verdict
from rig import Rig

group = Rig([1] * 5).found()
group.must("credential", "issue", "provisioner", "ops")
group.must("enroll", "van", "--home", "s1")
elsewhere = f"{group.root}/ops"
group.config = lambda server: f"{group.dir if server <= 5 else elsewhere}/servers/{server}/server.toml"


def as_provisioner(*flags, timeout=60):
    try:
        return sp.run(
            [
                BINARY,
                "--dir",
                elsewhere,
                "add",
                *map(str, flags),
                "--provisioner",
                f"{group.dir}/credentials/ops.provisioner",
                "--credentials",
                f"{group.dir}/admin",
                "--api",
                group.addresses(1)[2],
            ],
            capture_output=True,
            text=True,
            timeout=timeout,
        ).returncode
    except sp.TimeoutExpired:
        return 124


def add(server, site, **options):
    return as_provisioner("--site", site, "--listen", ",".join(group.addresses(server)), **options)


def start(server):
    group.tune(server)
    group.start(server)


group.kill(3, 4, 5)
for server, site in (6, "s1"), (7, "s2"), (8, "s3"):
    assert add(server, site, timeout=3) == 124, "it waits for the control group, until its script gives up"
group.kill(1, 2)  # So that no request outlives the outage.
group.start(1, 2, 3, 4, 5)
group.await_health()

assert add(9, "s4") == 0
start(9)
if "--control" not in sys.argv:
    group.run("add", "--resume", 9)  # Any `add` beside the root key catches up.
for server in 6, 7, 8:
    if as_provisioner("--resume", server):
        sys.exit(f"set-up failed: server {server} could not be resumed")
    start(server)
group.run("add", "--resume", 9)
group.await_health()
for old in 1, 2, 3:
    group.must("drain", old)  # The new servers take over, as they would in any growth.
assert group.send("van", noise(50, 100), 4)
print("voters of shard 0:", group.status()["shards"][0]["voters"])

done = group.run("rekey", "--fresh", timeout=25)
print(f"rekey --fresh: exit {done.returncode}", done.stdout, done.stderr)
time.sleep(3)
status = group.show("afterwards")
missing = {6, 7, 8} - {it["id"] for it in status.get("servers", []) if it["health"] not in ("removed", None)}
acked, read = group.send("van", ["one more"], 4, patience=10), group.count_reports("van", 4)
verdict(
    bool(missing) or not acked,
    f"`rekey --fresh` removed servers {sorted(missing)}; the group is {status.get('condition')}; a new report was acknowledged: {acked}; reports read: {read}",
)
