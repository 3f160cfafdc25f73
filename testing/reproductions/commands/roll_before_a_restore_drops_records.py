"""After a cold copy and a backup of the authority's folder, a reader is revoked and an enroller issued. The
disaster takes the root key too, so the operator rolls the root on the backup, and then restores from the copy.
The restore must neither drop those records in silence, nor sign them unasked, since they may be a thief's.

archive: the restore is from the archive, and the reader too is issued after the folder's backup.
stolen: the operator says that they are a thief's, so only the revocation is kept."""

import os
import sys

from group import verdict
from https import call
from restore_rig import Fleet, Restored

is_archive, is_stolen = "archive" in sys.argv, "stolen" in sys.argv
group = Fleet([1] * 5).found().with_archive()
session = group.enroll("van")
assert group.report("van", ["a1"])
if not is_archive:
    group.must("credential", "issue", "reader", "billing")
    group.take_cold_copy()
backup = group.copy_folder("backup")
if is_archive:
    group.must("credential", "issue", "reader", "billing")
reader, factory = (f"{group.dir}/credentials/{it}" for it in ("billing.reader", "factory.enroller"))
group.must("credential", "revoke", "billing")
group.must("credential", "issue", "enroller", "factory")
group.must("enroll", "cab", "--home", "s1", "--credentials", factory)
assert group.report("cab", ["c1"])
group.await_archived()

lost = type("Folder", (), {"dir": group.dir})
group.dir = backup
group.lose_every_disk() if is_archive else group.return_to_cold_copy()
os.remove(f"{backup}/authority/root.key")
group.run_from(backup, "root", "roll", f"{backup}/successor/root-1.key")


def restore(*options):
    if is_archive:
        restored = Restored(group, *options)
        return restored, restored.said
    return group, group.restore(*options)


TRUST = "--trust-earlier-backups"
_, said = restore()
if TRUST not in said.stderr:
    verdict(True, f"restore believed the earlier root's backups unasked: {said.returncode} {said.stderr}")
_, said = restore(TRUST)
if not said.returncode or "factory" not in said.stderr or "--keep-records" not in said.stderr:
    verdict(True, f"restore did not ask whose the records are: {said.returncode} {said.stderr}")
group, said = restore(TRUST, "--stolen" if is_stolen else "--keep-records")
assert not said.returncode, said.stderr
group.found() if is_archive else group.await_health()
status = call(group, min(group.servers), reader, "GET", f"/v1/sessions/{session}/reports")[0]
assert group.report("van", ["a2"], home=lost, patience=60)
is_listed = "factory" in group.must("credential", "list")
reports = group.report("cab", ["c2"], home=lost, patience=5 if is_stolen else 60)
verdict(
    status == 200 or is_listed == is_stolen or reports == is_stolen,
    f"the revoked reader gets {status}; the enroller is listed: {is_listed}; its van reports: {reports}",
)
