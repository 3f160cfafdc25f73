"""Bug 886. The archive moves while the old store is not mounted, so that gets no note. A van is then revoked. A restore from the
old store must be refused, and name the new one."""

from group import copy_live_store, verdict
from sources_rig import Group, mount, unmount

group = Group([1] * 5).found().with_archive("1s")
group.enroll("stolen")
group.await_backups()
group.must("archive", "pause")
old = group.lake
group.lake = copy_live_store(old, f"{group.root}/second-lake")
unmount(old)
group.with_archive("1s")
mount(old)
group.must("revoke", "stolen")
done = group.restore("--from", old, disks=[])
assert done.returncode == 0 or group.lake in done.stderr, done.stderr
verdict(done.returncode == 0, f"a restore from the store that was left exited {done.returncode}")
