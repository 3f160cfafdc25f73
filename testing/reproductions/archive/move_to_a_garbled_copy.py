"""The archive is paused and copied, and the copies of its objects have the right sizes and the wrong bytes. `archive set`
must not move there unasked, and must once the copy is good.

same: the copy is put in the first store's place, so the URL stays."""

import glob
import os
import shutil
import sys

from group import copy_live_store, verdict
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
assert group.report("van", ["a", "b"])
group.await_archived()
group.must("archive", "pause")
good, bad = group.lake, f"{group.root}/second"
copy_live_store(good, bad)
if "same" in sys.argv:
    good, bad = bad, good
objects = glob.glob(f"group-{group.id}/shard*/*.parquet", root_dir=bad)
assert objects
for name in objects:
    with open(f"{bad}/{name}", "r+b") as file:
        file.write(bytes(os.path.getsize(f"{bad}/{name}")))

said = group.run_from(group.dir, "archive", "set", bad)
if said.returncode == 0:
    verdict(True, f"it moved unasked, and a query gives {group.query('van')}")
assert "would strand history" in said.stderr
for name in objects:
    shutil.copy(f"{good}/{name}", f"{bad}/{name}")
group.must("archive", "set", bad)
wait_for("the reports", lambda: group.query("van") == (["a", "b"], 0))
verdict(False, "it moved only once the copy was good")
