"""Bug 886. The archive is to move while the old store is not mounted, so that it can get no note. That must be refused,
until the operator abandons the store. A van is then revoked. A restore from the old store must be refused, and name the new one.

`copy`: the restore is given a copy of the authority's folder from before the move, so nothing can tell it of that. The van
must still be revoked if it has the operator's list of endings."""

import os
import sys

from group import copy_live_store, is_refused, need, verdict
from sources_rig import Group, is_acknowledged, mount, tracker, unmount

os.environ.pop("WRENFIELD_ABANDON_STORE", None)
group = Group([1] * 5).found().with_archive("1s")
if "copy" in sys.argv:
    os.environ["WRENFIELD_ENDINGS"] = f"{group.root}/endings.jsonl"
group.enroll("stolen")
stolen = tracker(group, "stolen")
group.await_backups()
group.must("archive", "pause")
old, folder = group.lake, group.copy_folder("copy") if "copy" in sys.argv else None
group.lake = copy_live_store(old, f"{group.root}/second-lake")
unmount(old)
if not is_refused(group.run("archive", "set", group.lake), "--abandon-store"):
    verdict(True, "the group left a store that has no note of it")
need(old in group.must("archive"), "the refusal has left the group where it was")
group.must("archive", "set", group.lake, "--abandon-store")
mount(old)
group.must("revoke", "stolen")
if folder:
    group.lake = old
    group.must_restore("--from", old, disks=[], old_dir=folder)
    verdict(is_served := is_acknowledged(group, stolen), f"the revoked van is served: {is_served}")
done = group.restore("--from", old, disks=[])
assert done.returncode == 0 or group.lake in done.stderr, done.stderr
verdict(done.returncode == 0, f"a restore from the store that was left exited {done.returncode}")
