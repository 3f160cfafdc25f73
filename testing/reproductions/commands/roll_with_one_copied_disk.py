"""After a blackout one data directory is moved with `cp`, and another server is late. `status` advised a
restore, and `root roll` left the group for that to tell, and exited 0. The group then went on by itself,
under the old root."""

import contextlib
import os
import shutil
import subprocess as sp

from group import verdict
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5).found().with_archive()
group.await_backups()
group.power_off(1, 2, 3, 4, 5)
sp.run(["cp", "-a", group.data(1), f"{group.root}/moved"], check=True)
shutil.rmtree(group.data(1))
os.rename(f"{group.root}/moved", group.data(1))
group.start(1, 2, 3, 4)
pages = [""]


def names_the_copy():
    pages.append(group.run("status").stdout)
    return "data director" in pages[-1]


wait_for("status to name the copy", names_the_copy)
print(pages[-1])
is_misleading = "restore --disk" in pages[-1]

# It sees the copy only if that server answers for some shard. Otherwise it waits for the group.
roll = ("root", "roll", f"{group.dir}/successor/root-1.key")
first = sp.Popen(group.command(*roll), stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
with contextlib.suppress(sp.TimeoutExpired):
    first.wait(15)
group.start(5)
said = first.communicate(timeout=90)[0]
print(said)
group.await_health()
if first.returncode:
    assert "run this again" in said
    said = group.must(*roll)
is_told = "is under root 1" in said
verdict(
    is_misleading or not is_told, f"status advises a restore: {is_misleading}; the group is told: {is_told}"
)
