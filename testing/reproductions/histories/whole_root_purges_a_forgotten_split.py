"""A root has split, and its children have moved. They split too, while most of the root's servers are off. An unsafe recovery
forgets that, and the root loses no replica. `erase --now` must destroy the given-up reports in the grandchildren's folders,
and no others (bug 2222).

The root has a report of one erased van, and never knew the other."""

import glob
import os
import shutil
import subprocess as sp

import polars as pl

from group import need, verdict
from https import call
from restore_rig import wait_for
from sources_rig import Group, begin_unsafe_recovery, say

ROOT, CHILDREN, VANS = "0", ("10000", "20000"), ("old", "new", "kept")
SET_BACK, OFF, LOST = (1, 2), (3, 4, 5), (6, 7, 8)


def layout():
    return call(group, 1, "admin", "GET", "/v1/directory")[1]["layout"]


def add_site(location):
    group.count += 1
    server, listen = group.count, ",".join(group.addresses(group.count))
    group.must("add", "--site", f"s{server}", "--location", f"{location},0", "--listen", listen)
    group.tune(server)
    group.start(server)
    group.must("add", "--resume", server)


def have_moved():
    now = layout()
    places = [now["control"], *(now["shards"][it]["placement"] for it in CHILDREN)]
    return all(set(it["holders"]) == set(it["target"]) >= set(LOST) for it in places)


def report(van, line):
    need(group.report(van, [line], patience=90), "an ack")


def archived():
    try:
        objects = glob.glob(f"{group.lake}/group-*/shard-*/*.parquet")
        return {it.decode() for path in objects for it in pl.read_parquet(path)["payload"]}
    except FileNotFoundError:
        return archived()


group = Group([1] * 5)
group.found().with_archive()
group.enroll("old")
report("old", "first-old")
group.must("split", ROOT)
# Open shards move to nearer sites, and closed ones do not.
group.must("placement", "--spread", "nearest")
for location in 2.3, 2.5, 2.7:
    add_site(location)
wait_for("the moves", have_moved, 240)
group.await_health()
for van in "new", "kept":
    group.enroll(van)
for van in VANS:
    report(van, f"saved-{van}")
group.await_archived()
need(group.holders(ROOT) == [*SET_BACK, *OFF], "the root was to stay where it began")

group.power_off(*OFF)
group.kill(*SET_BACK)
group.copied = SET_BACK
group.copy_disks(snapshot=True)
group.start(*SET_BACK)
for van in VANS:
    report(van, f"early-{van}")
for child in CHILDREN:
    # It is dropped if a server has yet to catch up.
    wait_for("a split", lambda child=child: not say(group, "split", child).returncode, 180)
for van in VANS:
    report(van, f"lost-{van}")
# It cannot end, since some shards have no quorum.
group.commands.append(compact := sp.Popen(group.command("compact"), stderr=sp.DEVNULL))
wait_for("the objects", lambda: {f"lost-{van}" for van in VANS} <= archived())
shards = layout()["shards"]
grandchildren = {it for child in CHILDREN for it in shards[child]["children"]}
wait_for("their backups", lambda: all(group.backups().get(it) for it in grandchildren))
compact.kill()

group.power_off(*SET_BACK, *LOST)
for server in SET_BACK:
    shutil.rmtree(group.data(server))
    os.rename(f"{group.root}/copy{server}", group.data(server))
group.start(*SET_BACK, *OFF)
for server in group.servers:
    wait_for("a server", lambda it=server: call(group, it, "admin", "GET", "/v1/directory")[0] == 200)
recovery, log = begin_unsafe_recovery(group, LOST)
need(recovery.wait(300) == 0, f"the repair: {open(log).read()}")
group.await_health()
need(not any(layout()["shards"][it]["children"] for it in CHILDREN), "the splits were to be forgotten")
group.must("declare-wiped", *SET_BACK, *LOST)

for van in "old", "new":
    need(say(group, "erase", van, "--now", "--yes", timeout=240).returncode == 0, "the purge")
group.stop()
left = archived()
is_right = {"saved-kept", "lost-kept"} <= left and all(it.endswith("-kept") for it in left)
verdict(not is_right, f"the store has {sorted(left)}")
