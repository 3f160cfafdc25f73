"""An object rots and keeps its length, and no disk is left. A restore must name it, and not advise wiping anything."""

import glob
import os
import sys

from group import noise, verdict
from restore_rig import Fleet, Restored
from rig import flip

group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
group.report("van", noise(50)) or sys.exit("set-up failed: no ack")
group.await_archived()
group.stop()
largest = max(glob.glob(f"{group.lake}/group-*/shard-0/*.parquet"), key=os.path.getsize)
flip(largest, os.path.getsize(largest) // 2)
said = Restored(group).said
said.check_returncode()
verdict(
    os.path.basename(largest) not in said.stderr or "wipe the old" in said.stdout, said.stderr + said.stdout
)
