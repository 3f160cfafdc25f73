"""The group goes back to a cold copy. Every server is up on its copy and reaches its peers, but the operator's machine
cannot reach server 3's API port. `restore --in-place` should still have some way to finish.

one: it reaches only server 1, given as --api, and the disks are snapshots."""

import os
import sys

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found()
group.enroll("van")
assert group.report("van", ["copied"], patience=60)
group.take_cold_copy(snapshot="one" in sys.argv)
for server in [2, 3, 4, 5] if "one" in sys.argv else [3]:
    group.edit(
        group.config(server), ":27102", ":27122"
    )  # As a firewall would, this leaves the peers' port alone.
group.return_to_cold_copy()
command = ["restore", "--in-place", "--yes", "--revoked", os.devnull, "--api", group.addresses(1)[2]]
for flags in [], ["--trust-later-disks"]:
    done = group.run_from(group.dir, *command, *flags, timeout=100)
    if not done.returncode:
        verdict(not group.report("van", ["restored"], patience=60), "restored")
verdict(True, "every server is running on its copy, and the restore is refused")
