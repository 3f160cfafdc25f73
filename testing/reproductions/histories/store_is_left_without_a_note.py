"""Bug 886. The archive moves while the old store is not mounted, so that gets no note. A van is then revoked. A restore from the
old store must be refused, and name the new one.

`copy`: it is given a copy of the authority's folder from before the move, so nothing can tell it."""

import sys

from group import copy_live_store, verdict
from sources_rig import Group, mount, unmount

group = Group([1] * 5).found().with_archive("1s")
group.enroll("stolen")
group.await_backups()
group.must("archive", "pause")
old, folder = group.lake, group.copy_folder("copy") if "copy" in sys.argv else None
group.lake = copy_live_store(old, f"{group.root}/second-lake")
unmount(old)
group.with_archive("1s")
mount(old)
group.must("revoke", "stolen")
done = group.restore("--from", old, disks=[], old_dir=folder)
assert done.returncode == 0 or group.lake in done.stderr, done.stderr
verdict(done.returncode == 0, f"a restore from the store that was left exited {done.returncode}")
