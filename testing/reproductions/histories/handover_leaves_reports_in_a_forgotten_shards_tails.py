"""As histories/whole_root_purges_a_forgotten_split.py: an unsafe recovery forgets two splits, and the root keeps its quorum.
The forgotten shards' tails have a report of the van `new`, which was enrolled after the root had closed. It is then sold, and
`erase --until SALE --now` must destroy that report."""

import glob
import os
import shutil
import time

from group import need, verdict
from https import call
from restore_rig import wait_for
from sources_rig import Group, begin_unsafe_recovery, say
from tails_rig import with_quick_tails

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


def stored():
    try:
        found = b"".join(open(it, "rb").read() for it in glob.glob(f"{group.lake}/group-*/tails/*/*.tail"))
    except FileNotFoundError:
        return stored()
    return [van for van in VANS if f"lost-{van}".encode() in found]


group = Group([1] * 5)
with_quick_tails(group).found().with_archive("1day")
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
time.sleep(5)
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
wait_for("the tails", lambda: stored() == list(VANS))
shards = layout()["shards"]
grandchildren = {it for child in CHILDREN for it in shards[child]["children"]}
wait_for("their backups", lambda: all(group.backups().get(it) for it in grandchildren))
time.sleep(10)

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

time.sleep(5)
sale = int(time.time() * 1000)
time.sleep(1)
report("new", "buyer")
command = "erase", "new", "--until", sale, "--now", "--yes"
done = say(group, *command, timeout=240)
need(done.returncode == 0, "the purge")
first = stored()
need(say(group, "erase", "old", "--now", "--yes", timeout=240).returncode == 0, "the root's purge")
verdict(
    first != ["old", "kept"] or stored() != ["kept"],
    f"after `{command[0]}` the tails have the reports of {first}, and after another van's purge of {stored()}",
)
