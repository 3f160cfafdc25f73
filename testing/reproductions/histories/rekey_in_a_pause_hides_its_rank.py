"""Snapshots are taken, and the archive is paused before any backup can be made. In the pause a van is revoked, there is a
`rekey --fresh`, and the servers are restarted. Back on the snapshots the group must serve nobody, keep its store, and
advise the restore that then brings it back.

unbacked: none of the later backups has reached the store."""

import os
import subprocess as sp
import sys

from erasure_rig import until
from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive(after="1day")
for name in ("stolen", "van"):
    group.enroll(name)
    assert group.report(name, ["a1"], patience=120)
until(lambda: sum(map(bool, group.backups().values())) == 5, 120, "the first backups")


def start_without_the_store(*servers):
    os.rename(group.lake, f"{group.root}/away")
    Fleet.start(group, *servers)


group.start, group.await_health = start_without_the_store, lambda: None
group.take_cold_copy(snapshot=True)
del group.start
until(lambda: "cannot be asked" in group.run("status").stdout, 120, "the wait for the store")
early = group.run("archive", "off")
if not early.returncode or "waiting to compare their logs" not in early.stderr:
    verdict(True, f"before any footprint, `archive off` says: {early.stdout}{early.stderr}")
# The command ends only when the shards go on, but the pause begins at once.
pause = sp.Popen(group.command("archive", "pause"))
until(lambda: (group.status().get("archive") or {}).get("paused"), 120, "the pause")
os.rename(f"{group.root}/away", group.lake)
pause.wait()

assert group.report("van", ["a2"], patience=120)
group.must("revoke", "stolen")
group.must("rekey", "--fresh")
group.stop()
before = group.backups()
group.start(*group.copied)
assert group.report("van", ["a3"], patience=120)
until(lambda: all(it - before[shard] for shard, it in group.backups().items()), 120, "later backups")

group.lose_every_disk()
options = []
if "unbacked" in sys.argv:
    os.rename(f"{group.lake}/group-{group.id}/backups", f"{group.root}/backups")
    open(revoked := f"{group.root}/revoked", "w").write("stolen")
    options = ["--revoked", revoked]
group.return_to_cold_copy()
is_served = lambda: group.report("stolen", ["x"], patience=3)
signs = lambda: [it["rolled_back"] for it in group.status().get("shards", [])]
until(lambda: signs() == ["behind_backup"] * 5 or is_served(), 120, "every shard's sign, or an ack")
if is_served():
    verdict(True, f"the revoked van is acknowledged, and a1 a2 a3 are read as {group.query('van')}")
assert "`wrenfield restore --disk`" in str(group.status()["advice"])
os.mkdir(empty := f"{group.root}/empty")
for change in (["off"], ["set", empty, "--yes"]):
    said = group.run("archive", *change)
    if not said.returncode or "later backups or footprints" not in said.stderr:
        verdict(True, f"on the snapshots, `archive {change[0]}` says: {said.stdout}{said.stderr}")

group.must_restore(*options)
assert group.report("van", ["b1"], patience=120)
# The store may have counted the reports that are lost, and a read of them is then refused.
whole, read, is_accepted = group.query("van"), group.query("van", "--skip-lost"), is_served()
assert whole == read or "--skip-lost" in whole[1], whole
verdict(is_accepted or read != (["a1", "b1"], 0), f"restored; van gives {read}; stolen saves: {is_accepted}")
