"""Without a terminal, `restore` asks once, and says to repeat it with --yes. So that question must show every loss: a
damaged file, a missing object, a garbled one, and flushed reports of which one disk has too few pieces."""

import glob
import os
import sys

from group import noise, pieces_in, verdict
from restore_rig import wait_for
from sources_rig import Group

group = Group([1] * 5).found().with_archive("1s")
group.enroll("van")
group.report("van", noise(50, 100)) or sys.exit("set-up failed: no ack")
group.await_archived()
group.with_archive("1day")
group.report("van", noise(50, 100)) or sys.exit("set-up failed: no ack")
group.must("compact")
wait_for("the pieces to be shared out", lambda: len(pieces_in(f"{group.data(1)}/shards/0")) == 1)
group.report("van", noise(1, 100)) or sys.exit("set-up failed: no ack")
group.must("compact")
group.stop()
*_, missing, garbled = sorted(glob.glob(f"{group.lake}/group-*/shard-0/*.parquet"), key=os.path.getsize)
os.remove(missing)
for path in garbled, f"{group.data(1)}/directory":
    with open(path, "r+b") as file:
        file.seek(100)
        file.write(b"rotten")
before = glob.glob(f"{group.lake}/**", recursive=True)
sources = "--old-dir", group.dir, "--from", group.lake, "--disk", group.data(1)
asked = group.run_from(f"{group.root}/restored", "restore", *sources, input="")
"--yes" in asked.stderr or sys.exit("set-up failed: it did not ask")
losses = "files are damaged", "store lacks 1 object", os.path.basename(garbled), "disks lack"
unsaid = [it for it in losses if it not in asked.stderr]
has_written = glob.glob(f"{group.lake}/**", recursive=True) != before
verdict(unsaid or has_written, f"the question leaves out {unsaid}, and the store has changed: {has_written}")
