"""Of two regions, only `eu` has an archive, so a restore demands a store for `us`. It must refuse one store for both, and
keep the archived reports once each has its own."""

import os
import sys

from group import noise, verdict
from restore_rig import wait_for
from sources_rig import Group
from stores_rig import Fleet as WithRegions


class Regional(Group, WithRegions):
    pass


group = Regional([2, 2, 1] * 2, regions=["eu"] * 3 + ["us"] * 3).found()
group.lake, other = f"{group.root}/lake", f"{group.root}/other-lake"
os.mkdir(group.lake), os.mkdir(other)
group.must("archive", "set", group.lake, "--region", "eu", "--after", "1s")
group.enroll("van", "s1")
group.report("van", sent := noise(50, 100)) or sys.exit("set-up failed: no ack")
WithRegions.await_archived(group)
for _ in range(2):
    seen = group.backups().get(0, set())
    wait_for("a backup", lambda seen=seen: group.backups().get(0, set()) - seen)
for stores in (
    ["--from", group.lake, "--to", f"us={group.lake}"],
    ["--store-is-lost", "--to", f"eu={other}", "--to", f"us={other}"],
):
    if "inside its own borders" not in group.restore(*stores, "--revoked", "/dev/null").stderr:
        verdict(True, f"`restore` does not refuse {stores}")
group.must_restore("--from", group.lake, "--to", f"us={other}", "--revoked", "/dev/null")
left, error = group.query("van", "--skip-lost")
error and sys.exit(f"set-up failed: {error}")
verdict(left != sent, f"the restored group has {len(left)} of the 50 reports that are in the store")
