"""The old disks are mounted read-only, as the guide's "they are only read" invites. They are of the group's very last state.
The restore must keep the reports and the revocation that only their logs have, or else fail."""

import os
import subprocess as sp
import sys

from erasure_rig import query, secrets, send, told
from group import cannot_tell, verdict
from restore_rig import Fleet

if not os.environ.get("IN_NAMESPACE"):
    if sp.run(["unshare", "--mount", "true"], capture_output=True).returncode:
        cannot_tell("it needs root, to mount")
    os.execvpe(
        "unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"}
    )

group = Fleet([1] * 5).found()
group.enroll("van"), group.enroll("stolen")
reports = send(group, "van", secrets(10))
group.must("compact")
reports += send(group, "van", secrets(10))
group.must("revoke", "stolen")
group.take_cold_copy()
disks = [f"{group.root}/copy{it}" for it in group.copied]
for disk in disks:
    sp.run(["mount", "--bind", "-o", "rw" if "control" in sys.argv else "ro", disk, disk], check=True)
done = group.restore("--revoked", os.devnull, disks=disks)
sp.run(["umount", *disks], check=True)
if done.returncode:
    verdict(True, "read-only disks were refused")
left, is_served = query(group, "van"), group.report("stolen", ["x"], patience=10)
verdict(
    left != reports or is_served,
    f"of 20 reports the van has {told(left)}; the revoked van is served: {is_served}",
)
