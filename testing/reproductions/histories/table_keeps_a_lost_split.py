"""A shard splits after a cold copy was taken, and the group then goes back to that copy with `restore
--in-place`. The two children no longer exist, but their backups stay in the store, and the table's keeper
goes on believing them. For good: the table has two different reports under one (session, seq), and it
keeps a vehicle's reports, unmarked, after `erase --now` has said that they are gone.

Control: with `--no-split` it holds. It needs `pip install deltalake pyarrow`."""

import atexit
import os
import re
import shutil
import subprocess as sp
import sys
import time
from collections import Counter

import deltalake
import pyarrow.parquet as parquet

from group import verdict
from previous_release import restores_in_place
from rig import Rig

restores_in_place()

group, everyone = Rig([1] * 5).found(), range(1, 6)
lake = f"{group.root}/lake"
os.mkdir(lake)
group.must("archive", "set", lake, "--after", "2s")
sessions = {
    van: int(re.search(r"\b[0-9a-f]{16}\b", group.must("enroll", van, "--home", "s1"))[0], 16)
    for van in ("kept", "erased")
}


def rows(folder):
    return [
        row
        for path in deltalake.DeltaTable(folder).file_uris()
        for row in parquet.read_table(path.removeprefix("file://")).to_pylist()
    ]


def table():
    return group.must("table", lake, "--once", "--keep", "1s").split()[0]


def send_and_archive(word):
    for van in sessions:
        group.send(van, [f"{van} {word} {n}" for n in range(10)], 1)  # it may say that it was renumbered
    for _ in range(60):
        if sum(word.encode() in row["payload"] for row in rows(table())) == 20:
            return
        time.sleep(1)
    sys.exit(f"set-up failed: the {word} reports did not reach the table")


send_and_archive("copied")
group.power_off(*everyone)
for server in everyone:
    sp.run(["cp", "-a", group.data(server), f"{group.root}/copy{server}"], check=True)
group.start(*everyone)
group.await_health()
if "--no-split" not in sys.argv:
    group.must("split", 0)
send_and_archive("lost")

group.power_off(*everyone)
for server in everyone:
    shutil.rmtree(group.data(server))
    os.rename(f"{group.root}/copy{server}", group.data(server))
group.start(*everyone)
time.sleep(3)
group.must("restore", "--in-place", "--yes")
send_and_archive("restored")

keeper = sp.Popen(
    group.command("table", lake, "--every", "1s", "--keep", "1s"), stdout=sp.DEVNULL, stderr=sp.DEVNULL
)
atexit.register(keeper.kill)
erased = group.run("erase", "erased", "--now", "--yes", timeout=90)
print("`erase --now` exits", erased.returncode, "and says:", erased.stdout)
time.sleep(5)
keeper.kill()
reports, marks = rows(table()), {row["name"]: row["erased_below"] for row in rows(table() + "/vehicles")}
twice = sum(
    count > 1
    for count in Counter(row["seq"] for row in reports if row["session"] == sessions["kept"]).values()
)
left = sum(row["session"] == sessions["erased"] for row in reports) if erased.returncode == 0 else 0
print(
    "the table's number 10 of `kept`:",
    [row["payload"] for row in reports if (row["session"], row["seq"]) == (sessions["kept"], 10)],
)
print("a query's:", group.must("query", "kept").splitlines()[10], "; status:", group.status()["condition"])
verdict(
    twice or left or marks["erased"] != 20,
    f"the table has {twice} sequence numbers twice, and {left} reports of the purged vehicle, whose erased_below is {marks['erased']} (20 were erased)",
)
