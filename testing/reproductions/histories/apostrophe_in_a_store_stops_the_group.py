"""A move to a folder with an apostrophe in its name gets no further than its note, and there is a blackout. Both stores
are there and the disks are the latest, so the group must go on. control: the name has no apostrophe."""

import os
import shutil
import subprocess as sp
import sys

from group import copy_live_store, verdict
from restore_rig import Fleet, wait_for

group = Fleet([1] * 5).found().with_archive(after="1day")
group.enroll("van")
assert group.report("van", ["a1"])
wait_for("the first backups", lambda: sum(map(bool, group.backups().values())) == 5)
group.must("archive", "pause")
at_the_pause = group.backups()
group.await_health = lambda: group.report("van", ["a2"], patience=60)
group.take_cold_copy(snapshot=True)
first = group.lake
group.lake = copy_live_store(first, f"{group.root}/" + ("archive" if "control" in sys.argv else "l'archive"))
group.with_archive(after="1day")
# The snapshots and the note are then all that a command which was killed before its change leaves.
group.lose_every_disk()
group.remove_traces(first, at_the_pause)
shutil.rmtree(group.lake)
shutil.copytree(first, group.lake)
os.remove(f"{group.lake}/group-{group.id}/left")
group.return_to_cold_copy()
goes_on = group.report("van", ["b1"], patience=25)
print(sp.getoutput(f"grep -h 'cannot check' {group.root}/server*.log | tail -1"))
verdict(not goes_on, f"it goes on: {goes_on}")
