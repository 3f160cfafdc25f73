"""A restore from the archive that is refused leaves a folder in the store, and `table --once` then fails for the running
group. It must still fail for a group that has lost its marker."""

import os

from group import copy_live_store, verdict
from restore_rig import Fleet, Restored

group = Fleet([1] * 5, shim=True).found().with_archive()
group.enroll("van")
assert group.report("van", ["a"])
group.await_archived()
group.stop()
group.dial("clock", 3600, "operator")
os.environ.update(LD_PRELOAD=group.shim, DIALS=f"{group.root}/dialoperator")
said = Restored(group, "--rehearse").said
del os.environ["LD_PRELOAD"]
assert "this machine's clock says" in said.stderr, said.stderr
os.makedirs(f"{group.lake}/group-{1:016x}/shard-0")  # As one that is interrupted leaves.

table = group.run("table", "--once", group.lake)
if table.returncode:
    verdict(True, table.stderr)
assert group.id in table.stdout
copy_live_store(f"{group.lake}/group-{group.id}/backups", f"{group.lake}/group-{1:016x}/backups")
assert ".wrenfield-archive" in group.run("table", "--once", group.lake).stderr
verdict(False, "only a group that was never founded is passed over")
