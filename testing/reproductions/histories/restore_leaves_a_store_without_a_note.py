"""A restore in place goes back to the store that the copies name, and the later store still passes for the latest.

Cold copy; move from store A to B; restore with --from B, as it insists; revoke and erase; restore with the same command.
If that is refused, the operator does as it says. With `archive`, the second restore has no disks.
"""

import sys

from group import copy_live_store, verdict
from previous_release import restore_again, restores_in_place
from restore_rig import Fleet, Restored

restores_in_place()

group = home = Fleet([1] * 5).found().with_archive()
a, b = group.lake, f"{group.root}/later"
group.enroll("van")
assert group.report("van", ["a", "b"])
group.await_archived()
group.take_cold_copy()
group.must("archive", "pause")
copy_live_store(a, b)
group.lake = b
group.with_archive().await_backups()

group.return_to_cold_copy()
print(group.run("restore", "--in-place", "--yes").stderr)
print(group.must("restore", "--in-place", "--yes", "--from", b))
group.lake = a
group.await_health()
group.must("revoke", "van")
group.must("erase", "van", "--yes", "--now")
group.await_backups()

if "archive" in sys.argv:
    group.lose_every_disk()
    group.lake = b
    group = Restored(home)
    if group.said.returncode:
        assert f"{a}, which you should check and give as --from too" in group.said.stderr, group.said.stderr
        group = Restored(home, "--from", a)
    group.found()
else:
    copies = [f"{group.root}/copy{it}" for it in group.copied]
    done = restore_again(group, copies, "--from", b)
    if done.returncode:
        assert f"{a}, which you should check and give as --from too" in done.stderr, done.stderr
        restore_again(group, copies, "--from", b, "--from", a).check_returncode()
erased, _ = group.query("van")
saves = group.report("van", ["c"], home=home, patience=8)
verdict(bool(erased) or saves, f"the erased van gives {erased}; the revoked van saves reports: {saves}")
