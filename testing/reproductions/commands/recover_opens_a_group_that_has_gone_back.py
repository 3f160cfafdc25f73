"""A group is started on snapshots of every disk, and waits, since the archive has later backups. `recover` must
not open it with a revocation and an erasure undone.

With `way_on`, the refusal's advice is followed: `restore --disk`, and then `recover`."""

import sys

from group import verdict
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5).found().with_archive("1day")
group.enroll("van"), group.enroll("car")
assert group.report("van", ["a"]) and group.report("car", ["secret"])
group.take_cold_copy(snapshot=True)
group.must("revoke", "van"), group.must("erase", "car", "--yes")
group.with_archive().await_backups()
group.return_to_cold_copy()
wait_for("the sign", lambda: "later backups" in str(group.status().get("advice")))
if "way_on" in sys.argv:
    assert "restore --disk" in group.run("recover", timeout=60).stderr
    group.must_restore()
    group.must("recover")
else:
    group.run_from(group.dir, "recover", timeout=60)
group.run_from(group.dir, "archive", "set", group.lake, timeout=30)
taken, read = group.report("van", ["b"], patience=15), group.query("car")
group.show("afterwards")
verdict(taken or bool(read[0]), f"the revoked van is acknowledged: {taken}; the erased car gives {read}")
