"""Bug 887. A group with no archive is restored from its disks, and the old servers come back. The folder that the restore
read must sign no key for them, since a van that met them would then stop trusting the new group."""

import os
import re

from group import verdict
from sources_rig import Group, say

old, new = Group([1] * 5).found(), Group([1] * 5)
old.stop()
os.mkdir(lake := f"{new.root}/lake")
new.dir = f"{new.root}/restored"
sources = "--old-dir", old.dir, "--disk", *map(old.data, range(1, 6)), "--to", lake, "--revoked", "/dev/null"
new.must("restore", *sources, "--plan", f"{new.root}/plan.toml", "--yes")
old.start(1, 2, 3, 4, 5)
old.await_health()
done = say(old, "rekey", "--fresh")
if done.returncode:
    assert new.id in done.stderr
    os.remove(re.search(r"delete (\S+)", done.stderr).group(1))
    old.must("rekey", "--fresh")
verdict(done.returncode == 0, f"`rekey --fresh` on the old group exited {done.returncode}")
