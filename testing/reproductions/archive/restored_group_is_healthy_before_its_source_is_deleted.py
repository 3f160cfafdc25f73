"""A vehicle is erased, and every server is lost. The group is restored from a store that lacks the erasure, so it takes that
from the list of endings, and its purge waits for the old group's folder. The guide has that deleted only once `status` says
`healthy`, so it must say so, and name the folder."""

import os
import shutil
import sys

from group import copy_live_store, need, verdict, wait_for
from restore_rig import Fleet, Restored
from stores_rig import until

os.environ.pop("WRENFIELD_ENDINGS", None)
group = Fleet([1] * 5).found().with_archive()
for van in "van", "other":
    group.enroll(van)
    need(group.report(van, ["private"]), "an ack")
group.await_archived()
earlier = copy_live_store(group.lake, f"{group.root}/replica")
group.must("erase", "van", "--yes")
group.lose_every_disk()
shutil.rmtree(group.lake)
shutil.move(earlier, group.lake)
new = Restored(group)
new.await_health = lambda: wait_for("a leader", lambda: not new.run("vehicles").returncode)
new.found()
names_it = lambda: f"still in group-{group.id}/" in " ".join(new.status().get("advice", []))
if not until(names_it, 120):
    sys.exit(f"set-up failed: `status` does not name the old folder:\n{new.run('status').stdout}")
is_healthy = until(lambda: new.status().get("condition") == "healthy", 60)
print(new.run("status").stdout)
verdict(not (is_healthy and names_it()), f"healthy while the purge waits for the old folder: {is_healthy}")
