"""The archive is paused, and the stopped servers' disks are snapshotted. The group runs on, still paused, and a van is
revoked. Every disk goes back to its snapshot. The group must serve nobody until `restore --disk`.
A mere blackout in the pause must stop nothing, before the restore or after it."""

from erasure_rig import until
from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive(after="1day")
for name in ("stolen", "van"):
    group.enroll(name)
    assert group.report(name, ["a1"], patience=90)
until(lambda: sum(map(bool, group.backups().values())) == 5, 120, "the first backups")
group.must("archive", "pause")
# A paused group is never healthy.
group.await_health = lambda: None
group.take_cold_copy(snapshot=True)
assert group.report("van", ["a2"], patience=120)
group.must("revoke", "stolen")

group.return_to_cold_copy()
is_served = lambda: group.report("stolen", ["x"], patience=3)
until(lambda: "later backups" in group.run("status").stdout or is_served(), 120, "a sign, or an ack")
if is_served():
    verdict(True, f"the revoked van is acknowledged, and a1 and a2 are read as {group.query('van')}")
open(revoked := f"{group.root}/revoked", "w").write("stolen")
group.must_restore("--revoked", revoked)
assert group.report("van", ["b1"], patience=120)
group.stop()
group.start(*group.copied)
reports, is_accepted = group.report("van", ["b2"], patience=120), is_served()
verdict(is_accepted or not reports, f"restored; the van reports: {reports}; the revoked one: {is_accepted}")
