"""A group is restored from its disks, and the new one runs and revokes a van. The same command is then repeated. It must be refused,
whether the store or the folder shows the later group. So must a --to that has the group's own backups, or that is on a disk."""

import glob
import os

from group import is_refused, verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
group.enroll("van")
assert group.report("van", ["first"], patience=60)
group.must_restore("--revoked", "/dev/null")
assert group.report("van", ["second"], patience=60)
group.must("revoke", "van")
first, first_disks = f"{group.former}/group", glob.glob(f"{group.former}/data*")
group.lake = f"{group.root}/new-lake"
os.mkdir(empty := f"{group.root}/empty")
taken = []


def refuses(reason, old_dir, store, disks, *options):
    options += "--old-dir", old_dir, "--to", store, "--revoked", "/dev/null", "--yes", "--disk", *disks
    if not is_refused(group.run_from(f"{group.root}/again{len(taken)}", "restore", *options), reason):
        taken.append(reason)


refuses(f"group {group.id} has run", first, group.lake, first_disks)
refuses(f"group {group.id} has run", group.dir, empty, first_disks, "--trust-removed-disks")
if taken:
    verdict(True, "it went back behind the later group")
refuses("still running", first, group.lake, first_disks, "--abandon-later-group")
group.stop()
disks = [group.data(it) for it in range(1, 6)]
refuses("Give it as --from", group.dir, group.lake, disks, "--store-is-lost")
refuses("is in the data directory", group.dir, disks[0], disks, "--store-is-lost")

group.must_restore("--group", group.id)
assert group.query("van") == (["first", "second"], 0)
options = "--to", group.lake, "--revoked", "/dev/null", "--abandon-later-group"
group.must_restore(*options, "--trust-removed-disks", disks=first_disks)
assert group.query("van") == (["first"], 0)
verdict(taken, f"it went on though: {taken}")
