"""Snapshots are taken of a running group whose archive is paused. A shard splits, and a van of a child is revoked.
Back on the snapshots, the parent must serve nobody, and the restore that `status` advises must repeat that."""

from erasure_rig import until
from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive(after="1day")
group.enroll("stolen")
assert group.report("stolen", ["a1"], patience=90)
until(lambda: sum(map(bool, group.backups().values())) == 5, 120, "the first backups")
group.must("archive", "pause")
group.take_snapshots_while_running()
group.must("split", 0)
group.must("revoke", "stolen")

group.return_to_cold_copy()
is_served = lambda: group.report("stolen", ["x"], patience=3)
is_noticed = lambda: any(it["rolled_back"] == "behind_backup" for it in group.status().get("shards", [])[:1])
until(lambda: is_noticed() or is_served(), 120, "the parent's sign, or an ack")
if is_served():
    verdict(True, "the revoked van is acknowledged")
assert "`wrenfield restore --disk`" in str(group.status()["advice"])
group.must_restore()
said = group.run("send", "stolen", "--to", group.addresses(1)[0], "--patience", 90, input="x\n").stderr
verdict("has been revoked" not in said, f"after the restore, the van is told: {said}")
