"""The root is replaced whole, once or twice, after a cold copy, and the disks are then lost. Following the
errors of `restore --disk` must found the next group.

stale: the folder goes back too. two: there were two rolls."""

import sys

from group import verdict
from restore_rig import Fleet

group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
assert group.report("van", ["a"])
group.take_cold_copy()
old, keys = group.copy_folder("old"), f"{group.dir}/successor"
rolls = [1, 2] if "two" in sys.argv else [1]
for n in rolls:
    group.must("root", "roll", f"{keys}/root-{n}.key")
    group.must("credential", "issue", "admin", "operator", "--replace", "--out", f"{group.dir}/admin")
    group.must("credential", "issue", "reader", "analyst", "--replace", "--out", f"{group.dir}/reader")
    for server in range(1, 6):
        group.must("credential", "issue", "server", server, "--yes")
        group.kill(server)
        group.start(server)
        group.await_health()
    group.must("root", "retire")
assert group.report("van", ["b"])
group.await_backups()
new = group.copy_folder("new")
group.lose_every_disk()
folder, disks = old if "stale" in sys.argv else new, [f"{group.root}/copy{it}" for it in range(1, 6)]
for _ in range(3):
    done = group.restore(disks=disks, old_dir=folder)
    if "root roll" in done.stderr:
        n = rolls.pop(0)
        group.run_from(
            folder, "root", "roll", f"{keys}/root-{n}.key", "--next", f"{keys}/root-{n + 1}.key", "--yes"
        )
    else:
        break
works = not done.returncode and group.report("van", ["c"], patience=40)
verdict(not works, f"`restore` ended with {done.returncode}; the van is acknowledged: {works}")
