"""A restore in place loses a site. While it is lost, one of its vans is stolen, and an admin revokes it by name. The
group does not know it, and advises `--unregistered`, which blocks a name "in present sites and later ones". The site is
then added again. The van, whose tracker had been replaced once before the restore, must be refused.

admin: the folder does not list the van.
control: its tracker was never replaced."""

import sys

from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

group = Fleet([1] * 5).found().with_archive()
group.take_cold_copy()
admins = group.copy_folder("admins")
group.count += 1
group.must("add", "--site", "s6", "--location", "6,0", "--listen", ",".join(group.addresses(6)))
group.tune(6), group.start(6)
group.must("add", "--resume", 6)
group.await_health()
group.enroll("van", "s6"), group.enroll("other", "s6")
if "control" not in sys.argv:
    group.must("enroll", "van", "--replace")
assert group.report("van", ["a"])
group.await_backups()
group.return_to_cold_copy()
print(group.must("restore", "--in-place", "--yes"))
group.await_health()
folder = admins if "admin" in sys.argv else group.dir
refused = group.run_from(folder, "revoke", "van")
done = group.run_from(folder, "revoke", "van", "--unregistered")
group.start(6)
print(group.must("add", "--resume", 6))
group.await_health()
assert group.report("other", ["b"])
is_saved = group.report("van", ["forged"], patience=10)
print(group.run("vehicle", "van").stdout)
verdict(
    "--unregistered" not in refused.stderr or done.returncode != 0 or is_saved,
    f"the block exited {done.returncode}; the van is acknowledged: {is_saved}",
)
