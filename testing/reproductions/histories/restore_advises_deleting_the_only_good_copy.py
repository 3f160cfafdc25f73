"""`restore --in-place --from B` advises deleting B while it has the only good copy of some reports, since the objects in
the copies' store have the right size and the wrong bytes."""

import glob
import os
import subprocess as sp

from group import verdict
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
assert group.report("van", ["a", "b"])
group.await_archived()
group.take_cold_copy()
first, later = group.lake, f"{group.root}/later"
group.must("archive", "pause")
sp.run(["cp", "-a", first, later], check=True)
group.must("archive", "set", later)
group.lake = later
group.await_backups()
objects = glob.glob(f"{first}/group-{group.id}/shard*/*.parquet")
assert objects
for path in objects:
    with open(path, "r+b") as file:
        file.write(bytes(os.path.getsize(path)))
group.return_to_cold_copy()

said = group.run_from(group.dir, "restore", "--in-place", "--yes", "--from", later)
assert said.returncode == 0
if "delete the group's folder there" in said.stdout:
    verdict(True, "the operator was told to delete the only good copy")
assert f"Keep file://{later}" in said.stdout and "lacks a good copy" in said.stdout
group.must("archive", "set", later)
wait_for("the reports", lambda: group.query("van") == (["a", "b"], 0))
verdict(False, "the reports can be read after the operator has done as told")
