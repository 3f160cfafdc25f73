"""A shard splits, and its children send tails. An unsafe recovery then goes on from two disks from before that split, so those
tails are the last copies of their reports. Each purge must take one vehicle's from them, and leave the rest for a restore to
write out."""

import glob
import os
import shutil
import time

from group import need, verdict, wait_for
from left_behind import reports_named_by
from sources_rig import Group
from survivors_rig import SURVIVORS, Survivors
from tails_rig import await_tails, with_quick_tails

Group.found = lambda self, found=Group.found: found(with_quick_tails(self))
group, vans = Survivors(), ["van", "car", "bus"]
for van in vans[1:]:
    group.enroll(van)
group.with_archive("1day")
await_tails(group)
group.take_cold_copy(snapshot=True)
group.must("split", 0)
group.await_health()
for van in vans:
    need(group.report(van, [f"lost-{van}"], patience=60), "an ack")


def in_tails():
    found = b"".join(open(it, "rb").read() for it in glob.glob(f"{group.lake}/group-*/tails/*/*.tail"))
    return [it for it in vans if f"lost-{it}".encode() in found]


wait_for("the children's tails", lambda: in_tails() == vans)
time.sleep(2)  # A report that is under a second old counts as stored.
wait_for("their backups", lambda: "it has every report" in group.must("archive"))
group.power_off(*SURVIVORS)
for server in SURVIVORS:
    shutil.rmtree(group.data(server))
    os.rename(f"{group.root}/copy{server}", group.data(server))
group.lose_the_others()
group.recover_unsafely(group.lake)
group.must("declare-wiped", *range(1, 6))
left = []
for van in vans[1:]:
    group.must("erase", van, "--now", "--yes", timeout=240)
    left.append(in_tails())
group.await_health = lambda: wait_for("a leader", lambda: not group.run("vehicles").returncode)
options = "--plan", f"{group.root}/plan.toml", "--revoked", os.devnull, "--from", group.lake
written = [text for _, text in reports_named_by(group.must_restore(*options, disks=[]), group.dir)]
verdict(
    (left, written) != ([["van", "bus"], ["van"]], ["lost-van"]),
    f"after each purge, tails had the reports of {left}. A restore wrote out {written}",
)
