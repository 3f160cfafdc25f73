"""A shard splits after a cold copy, and the group goes back to the copy with `restore --in-place`. It runs
on, and archives more. Later every disk is lost, and it is restored from the archive. The backups of the
lost history's children are still there, so `restore` closes the shard again and takes its vehicles from
those. Control: --no-split."""

import sys

from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet, Restored

restores_in_place()

old = Fleet([1] * 5).found().with_archive()
old.enroll("van"), old.enroll("stolen")
assert old.report("van", ["copy0", "copy1"]) and old.report("stolen", ["mine"])
old.take_cold_copy()
if "--no-split" not in sys.argv:
    old.must("split", 0)
assert old.report("van", ["lost2", "lost3"])
old.await_archived()

old.return_to_cold_copy()
old.must("restore", "--in-place", "--yes")
old.await_health()
assert old.report("van", [f"kept{n}" for n in range(2, 8)])
old.must("revoke", "stolen")
old.await_archived()
before, error = old.query("van")
assert len(before) == 8 and not error and not old.report("stolen", ["thief"], patience=3)

old.lose_every_disk()
new = Restored(old)
print(new.said.stdout, new.said.stderr)
new.found()
after, error = new.query("van")
print("archived before the disaster:", before, "\nafter the restore:           ", after, error or "")
thief_is_in = new.report("stolen", ["thief"], old, patience=8)
reused = new.report("van", ["next"], old) and new.query("van")
print("after one more report:       ", reused, "\nstatus:", new.status()["condition"])
verdict(
    after != before or error or thief_is_in,
    f"a query gives {len(after)} of {len(before)} archived reports, with error {error or None}; "
    f"the revoked vehicle was {'accepted' if thief_is_in else 'refused'}",
)
