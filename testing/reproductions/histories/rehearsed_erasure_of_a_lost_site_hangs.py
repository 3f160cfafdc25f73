"""A site is added after the cold copy. In a rehearsal from that copy, `erase` of the site's van could only wait for a
purge of the store, which a rehearsal never makes. It must end, and must not say that it has erased anything.

The servers are then given the real group's place, where the erasure must work. So must `recover`, once the site's
server has been named as its error says."""

from group import verdict
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5).found().with_archive()
group.take_cold_copy()
group.must("add", "--site", "paris", "--location", "6,0", "--listen", ",".join(group.addresses(6)))
group.tune(6), group.start(6)
wait_for("a shard", lambda: group.run("add", "--resume", 6).returncode == 0)
group.enroll("van", "paris")
assert group.report("van", ["a"], patience=90)
group.await_archived()
group.return_to_cold_copy()
group.must("restore", "--in-place", "--rehearse", "--yes")
rehearsed = group.run_from(group.dir, "erase", "van", "--yes", timeout=45)

group.must("restore", "--in-place", "--yes")
group.must("erase", "van", "--yes", timeout=240)
assert "server 6 must answer" in group.run_from(group.dir, "recover").stderr
assert group.run_from(group.dir, "recover", 6).returncode == 0
verdict(
    rehearsed.returncode != 1 or "nothing was erased" not in rehearsed.stderr,
    f"in the rehearsal, `erase` ended with {rehearsed.returncode}",
)
