"""Every disk is lost after the root has been replaced twice, and the only copy of the folder is from before both.
The guide says to repeat each roll in turn, and then to restore from the archive.

With `control`, there was one roll."""

import sys

from group import verdict
from restore_rig import Fleet, Restored

group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
assert group.report("van", ["a"])
old, keys = group.copy_folder("old"), f"{group.dir}/successor"
rolls = [1] if "control" in sys.argv else [1, 2]
for n in rolls:
    group.must("root", "roll", f"{keys}/root-{n}.key")
    if n == rolls[-1]:
        break
    group.must("credential", "issue", "admin", "operator", "--replace", "--out", f"{group.dir}/admin")
    group.must("credential", "issue", "reader", "analyst", "--replace", "--out", f"{group.dir}/reader")
    for server in range(1, 6):
        group.must("credential", "issue", "server", server, "--yes")
        group.kill(server)
        group.start(server)
        group.await_health()
    group.must("root", "retire")
group.await_archived()
group.lose_every_disk()

for n in rolls:
    roll = ("root", "roll", f"{keys}/root-{n}.key", "--next", f"{keys}/root-{n + 1}.key")
    if "repeat this with --yes" in group.run_from(old, *roll).stderr:
        group.run_from(old, *roll, "--yes")
group.dir = old
new = Restored(group)
if new.said.returncode:
    verdict(True, f"`restore` refuses: {new.said.stderr}")
read = new.found().query("van")
verdict(read[0] != ["a"], f"the archived report gives {read}")
