"""470dfff1 runs on from snapshots with its archive paused, so it leaves nothing but ranks. Today's servers must take a
mere blackout for what it is, but serve nobody on those snapshots until they have been restored."""

import os
import shutil

from group import verdict
from previous_release import previous
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5, binary=previous()).found().with_archive(after="1day")
for name in ("stolen", "van"):
    group.enroll(name)
    assert group.report(name, ["a1"], patience=120)
wait_for("the first backups", lambda: sum(map(bool, group.backups().values())) == 5)
group.must("archive", "pause")
group.await_health = lambda: None
group.take_cold_copy(snapshot=True)
assert group.report("van", ["a2"], patience=120)
group.must("revoke", "stolen")
ranks = f"{group.lake}/group-{group.id}/ranks"
wait_for("the ranks", lambda: all(os.path.exists(f"{ranks}/{shard}") for shard in range(5)))

group.stop()
backups = group.backups()
unfinalised = group.copy_folder("unfinalised")
group.start(*group.copied)
group.migrate()
if not group.report("van", ["a3"], patience=120):
    verdict(True, "the latest disks are held up: " + group.run("status").stdout)
group.lose_every_disk()
# As if the snapshots had been taken for the latest disks, and were the first to be migrated.
shutil.rmtree(f"{group.dir}/servers"), shutil.rmtree(f"{group.dir}/authority")
shutil.copytree(unfinalised, group.dir, dirs_exist_ok=True, ignore=shutil.ignore_patterns("vehicles"))
os.rename(ranks, f"{group.root}/ranks")
group.remove_traces(group.lake, backups)
os.rename(f"{group.root}/ranks", ranks)

group.return_to_cold_copy()
print(group.run("upgrade", "--finalise"))
is_served = lambda: group.report("stolen", ["x"], patience=3)
signs = lambda: [it["rolled_back"] for it in group.status().get("shards", [])]
wait_for("every shard's sign, or an ack", lambda: signs() == ["behind_backup"] * 5 or is_served())
if is_served():
    verdict(True, f"the revoked van is acknowledged, and a1 a2 a3 are read as {group.query('van')}")
assert "`wrenfield restore --disk`" in str(group.status()["advice"])

open(revoked := f"{group.root}/revoked", "w").write("stolen")
group.must_restore("--revoked", revoked)
assert group.report("van", ["b1"], patience=120)
# The store may have counted the reports that are lost, and a read of them is then refused.
whole, read, is_accepted = group.query("van"), group.query("van", "--skip-lost"), is_served()
assert whole == read or "--skip-lost" in whole[1], whole
verdict(is_accepted or read != (["a1", "b1"], 0), f"restored; van gives {read}; stolen saves: {is_accepted}")
