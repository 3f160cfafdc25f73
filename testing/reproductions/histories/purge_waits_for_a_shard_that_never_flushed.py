"""After a restore in place, the purge of a shard that has never flushed does not end.

With `control`, the copy has two reports.
"""

import sys

from erasure_rig import secrets, send
from group import verdict
from previous_release import restores_in_place
from restore_rig import Fleet

restores_in_place()

group = Fleet([1] * 5).found().with_archive()
group.enroll("van")
if "control" in sys.argv:
    send(group, "van", secrets(2))
group.take_cold_copy()
send(group, "van", secrets(20))
group.await_archived()
group.return_to_cold_copy()
group.must("restore", "--in-place", "--yes")
group.await_health()
done = group.run("erase", "van", "--yes", "--now", timeout=60)
group.show("afterwards")
verdict(done.returncode != 0, f"`erase --now` exits {done.returncode}")
