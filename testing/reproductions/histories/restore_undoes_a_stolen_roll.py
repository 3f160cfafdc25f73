"""A thief with the root key replaces the reader `billing` with a key of his own. A cold copy is taken. The operator runs
`root roll --stolen`, which puts the true key back and ends the thief's. The group then goes back to the copy. The restore
must not sign the thief's record unasked.

control: there is no archive, so no backup is under the new root.
retired: the cure has been finished, with new keys for all and `root retire --stolen`."""

import os
import shutil
import sys

from group import verdict
from https import call
from restore_rig import Fleet

is_control = "control" in sys.argv
group = Fleet([1] * 5).found()
is_control or group.with_archive()
session = group.enroll("van")
assert group.report("van", ["a1"])
group.must("credential", "issue", "reader", "billing")
loot = group.copy_folder("loot")
ours, theirs = (f"{it}/credentials/billing.reader" for it in (group.dir, loot))
assert not group.run_from(loot, "credential", "issue", "reader", "billing", "--replace").returncode
group.take_cold_copy()
assert not group.run_from(
    group.dir, "root", "roll", f"{group.dir}/successor/root-1.key", "--stolen", "--yes"
).returncode
group.await_health()
if "retired" in sys.argv:
    for server in range(1, 6):
        group.must("credential", "issue", "server", server, "--yes")
        group.kill(server), group.start(server), group.await_health()
    group.must("credential", "issue", "reader", "billing", "--replace")
    group.must("credential", "issue", "admin", "fresh")
    group.must("credential", "issue", "reader", "analyst", "--replace", "--out", f"{group.dir}/reader")
    os.environ["WRENFIELD_CREDENTIALS"] = f"{group.dir}/credentials/fresh.admin"
    group.must("credential", "revoke", "operator", "--yes")
    assert not group.run_from(group.dir, "root", "retire", "--stolen", "--yes").returncode
is_control or group.await_backups()


def reads(folder):
    try:
        return call(group, 1, folder, "GET", f"/v1/sessions/{session}/reports")[0]
    except OSError as error:
        return type(error).__name__


before = reads(ours), reads(theirs)
print("ours, the thief's:", before)
assert before[0] == 200 != before[1]
group.return_to_cold_copy()
options = ["--revoked", "/dev/null"] if is_control else []
ours, theirs = (shutil.copytree(it, f"{group.root}/reader{nth}") for nth, it in enumerate((ours, theirs)))
# The new group has an admin of its own.
os.environ.pop("WRENFIELD_CREDENTIALS", None)
is_asked = "--keep-records" in (said := group.restore(*options)).stderr
if is_asked:
    said = group.restore(*options, "--stolen")
assert not said.returncode
group.await_health()
after = reads(ours), reads(theirs)
print(group.must("credential", "list"))
verdict(
    after[0] != 200 or after[1] == 200,
    f"restore asked: {is_asked}; ours and the thief's got {before}, and now get {after}",
)
