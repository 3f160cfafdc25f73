"""table.md: "No report twice". A shard splits after a cold copy is taken, and the group then goes back to
that copy with `restore --in-place`. The backups of the children, which no longer exist, stay in the store.
The keeper goes on listing their objects, so the table has two reports for one (session, seq), and keeps
them after `erase --now`. It takes `erased_below` and `revoked` from those backups too, for good. With the
argument `control`, the shard does not split. It needs pyarrow."""

import atexit
import collections
import glob
import json
import os
import re
import shutil
import subprocess as sp
import sys
import time

import pyarrow.parquet as pq

from group import verdict
from previous_release import restores_in_place
from rig import Rig

restores_in_place()

group = Rig([1] * 5).found()
lake, everyone = f"{group.root}/lake", range(1, 6)
os.mkdir(lake)
group.must("archive", "set", lake, "--after", "1s")
session = int(re.search(r"\b[0-9a-f]{16}\b", group.must("enroll", "van", "--home", "s1"))[0], 16)


def rows(table=""):
    """The van's rows in the latest version, after a round of the keeper."""
    root, paths = group.must("table", lake, "--once").strip() + table, set()
    checkpoint = max(glob.glob(f"{root}/_delta_log/*.checkpoint.parquet"), default="")
    if checkpoint:
        paths = {it["path"] for it in pq.read_table(checkpoint, columns=["add"])["add"].to_pylist() if it}
    for commit in sorted(it for it in glob.glob(f"{root}/_delta_log/*.json") if it[:-5] > checkpoint[:-19]):
        for action in map(json.loads, open(commit)):
            paths = (paths | {action.get("add", {}).get("path")}) - {
                None,
                action.get("remove", {}).get("path"),
            }
    return [
        row
        for path in paths
        for row in pq.read_table(f"{root}/{path}").to_pylist()
        if row["session"] == session
    ]


def send_and_archive(word):
    assert group.send("van", [f"{word} {n}" for n in range(10)], via=1)
    for _ in range(120):
        if any(row["payload"] == f"{word} 9".encode() for row in rows()):
            return
        time.sleep(0.5)
    sys.exit("set-up failed: nothing was archived")


send_and_archive("early")
group.power_off(*everyone)
for server in everyone:
    shutil.copytree(group.data(server), f"{group.root}/copy{server}")
group.start(*everyone)
group.await_health()
if "control" not in sys.argv:
    group.must("split", 0)
send_and_archive("lost")

group.power_off(*everyone)
for server in everyone:
    shutil.rmtree(group.data(server))
    shutil.copytree(f"{group.root}/copy{server}", group.data(server))
group.start(*everyone)
time.sleep(5)
group.must("restore", "--in-place", "--yes")
send_and_archive("new")
time.sleep(6)

print("a query:", group.must("query", "van").split("\n"))
table = sorted((row["seq"], row["payload"].decode()) for row in rows())
print("the table:", table)
twice = sum(count > 1 for count in collections.Counter(seq for seq, _ in table).values())

keeper = sp.Popen(group.command("table", lake, "--every", "1s"), stdout=sp.DEVNULL, stderr=sp.DEVNULL)
atexit.register(keeper.kill)
group.must("revoke", "van")
print(group.must("erase", "van", "--now", "--yes"), end="")
time.sleep(8)
keeper.kill()
left, (vehicle,) = rows(), rows("/vehicles")
print(
    "after `revoke` and `erase --now`, the table has",
    [row["payload"].decode() for row in left],
    "and",
    vehicle,
)
verdict(
    twice or left or not vehicle["revoked"] or vehicle["erased_below"] < 20,
    f"{twice} sequence numbers were in the table twice; after erase --now it had {len(left)} of the van's reports, "
    f"with erased_below={vehicle['erased_below']} and revoked={vehicle['revoked']}",
)
