"""Bug 880. While two of five servers are down, the archive moves and a van is revoked. The other three are then lost.
After the unsafe recovery, `status` must name the new store, the van must stay revoked, and the old store must get nothing."""

import glob
import shutil
import sys

from erasure_rig import until
from group import copy_live_store, noise, pieces_in, verdict
from restore_rig import wait_for
from sources_rig import Group, begin_unsafe_recovery, destroy, is_acknowledged, say, tracker

group = Group([1] * 5).found().with_archive("1s")
for name in "van", "stolen":
    group.enroll(name)
    group.report(name, ["first"], patience=60) or sys.exit("set-up failed: no ack")
group.await_archived()
group.kill(4, 5)
group.must("archive", "pause")
old, group.lake = (
    group.lake,
    copy_live_store(group.lake, f"{group.root}/second-lake"),
)
say(group, "archive", "set", group.lake).check_returncode()
group.must("revoke", "stolen")
destroy(group, 1, 2, 3)
group.start(4, 5)
recovery, log = begin_unsafe_recovery(group, [1, 2, 3])
for site in "s1", "s2", "s3":
    group.add(site)
wait_for("repair", lambda: recovery.poll() is not None, 600)
print(open(log).read())
if until(lambda: group.lake in " ".join(group.status().get("advice", [])), 120):
    group.must("archive", "set", group.lake)
group.await_health()
say(group, "archive")
acknowledged = is_acknowledged(group, tracker(group, "stolen"))
group.report("van", sent := noise(20, 100), patience=60) or sys.exit(
    "set-up failed: the shard does not serve"
)
group.must("compact")
wait_for("archiving", lambda: not any(pieces_in(f"{group.data(it)}/shards/*") for it in group.servers))
for folder in glob.glob(f"{old}/group-*/shard-*"):
    shutil.rmtree(folder)
say(group, "declare-wiped", "--store", old)
left, error = group.query("van", "--from", 1)
print(error)
verdict(
    acknowledged or left != sent,
    f"the revoked van is {'acknowledged' if acknowledged else 'refused'}, and with the old store wiped, "
    f"{len(left)} of 20 reports from after the recovery can be read",
)
