"""Server 1 has been down since before a blackout that came before the cold copy. Every server is running on its copy, but
the operator's machine reaches only server 1's API. With --trust-later-disks, as advised, the group must be restored.

control: it reaches only server 2's."""

import os
import shutil
import sys
import time

from group import verdict
from restore_rig import Fleet

group = Fleet([2, 1, 1, 1, 1], replace_after_s=4).found()
group.enroll("van")
assert group.report("van", ["copied"], patience=60)
group.power_off(1)
time.sleep(16)
group.await_health = lambda: time.sleep(5)  # It is degraded while server 1 is away.
group.power_off(2, 3, 4, 5, 6)
group.start(2, 3, 4, 5, 6)
assert group.report("van", ["later"], patience=60)
group.take_cold_copy()
reached = 2 if "control" in sys.argv else 1
for server in {1, 2, 3, 4, 5, 6} - {reached}:
    group.edit(group.config(server), ":27102", ":27122")  # As a firewall would.
group.power_off(*group.servers)
for server in group.copied:
    shutil.rmtree(group.data(server))
    shutil.copytree(f"{group.root}/copy{server}", group.data(server))
shutil.copytree(group.data(1), f"{group.root}/copy1")
shutil.rmtree(group.data(1))
shutil.copytree(f"{group.root}/copy1", group.data(1))
group.start(1, 2, 3, 4, 5, 6)
time.sleep(5)
command = ["restore", "--in-place", "--yes", "--revoked", os.devnull, "--api", group.addresses(reached)[2]]
done = group.run_from(group.dir, *command, "--trust-later-disks", timeout=150)
stopped = [it for it, process in sorted(group.servers.items()) if process.poll() is not None]
print([open(f"{group.root}/server{it}.log").read()[-500:] for it in stopped[:1]])
verdict(done.returncode or stopped, f"restore exited {done.returncode}, and servers {stopped} have stopped")
