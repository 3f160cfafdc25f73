"""In a group that was restored from the archive, a wipe never ends the reservation of `safe-to wipe`.

With `control`, it uses the group that was not restored.
"""

import sys

from group import verdict
from restore_rig import Fleet, Restored

group = Fleet([1] * 5).found().with_archive()
group.await_backups()
if "control" not in sys.argv:
    group.lose_every_disk()
    group = Restored(group).found()
first, second = sorted(group.servers)[:2]
group.must("safe-to", "wipe", first, "--wait")
group.restart_empty(first)
group.must("status", "--wait")
done = group.run("safe-to", "wipe", second, "--wait", "--timeout", "120s")
print(done.stdout)
verdict(
    done.returncode != 0,
    f"the group is healthy again, and `safe-to wipe` of the next server exits {done.returncode}",
)
