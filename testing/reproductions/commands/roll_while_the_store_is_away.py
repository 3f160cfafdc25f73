"""Every server loses power, and comes back on its own disk while the archive's folder is not mounted.
`root roll` took that for a group that waits for a restore, and exited 0 without telling it. When the
store was back, the group went on under the old root."""

import os

from group import verdict
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5).found().with_archive()
group.await_backups()
group.power_off(1, 2, 3, 4, 5)
os.rename(group.lake, f"{group.lake}.unmounted")
group.start(1, 2, 3, 4, 5)
wait_for("status to blame the archive", lambda: "cannot be asked" in group.run("status").stdout)

roll = ("root", "roll", f"{group.dir}/successor/root-1.key")
first = group.run(*roll)
print(first.stdout, first.stderr)
if first.returncode == 0:
    verdict("is under root 1" not in first.stdout, "root roll exited 0")

os.rename(f"{group.lake}.unmounted", group.lake)
group.await_health()
second = group.run(*roll)
print(second.stdout, second.stderr)
verdict("is under root 1" not in second.stdout, f"the second root roll exited {second.returncode}")
