"""A restore loses a fresh rekey and a split, so the new group can give the same ids to other children. A reader whose
cursors name the lost ones must give every van's next result.

reused: the lost history split one half again, and the new one splits the other."""

import sys

from group import verdict
from restore_rig import Fleet
from results_rig import Results
from steps import say

group = Fleet([2, 2, 1]).found()
reader = Results(group)
sessions = {f"v{it}": int(group.enroll(f"v{it}", "s2"), 16) for it in range(16)}
root = sessions["v0"] >> 48
vans = {van for van, session in sessions.items() if session >> 48 == root}


def split(shard):
    return [int(it.split()[1]) for it in group.must("split", shard).splitlines() if "has the sessions" in it]


reader.carry_out("old", van="v0")
copies, authority = reader.copy_disks(), group.copy_folder("copied")
group.must("rekey", "--fresh")
halves = split(root)
if "reused" in sys.argv:
    split(halves[0])
group.must(*reader.feed)
reader.restore(copies, old_dir=authority)
if "reused" in sys.argv:
    split(split(root)[1])
for van in vans:
    reader.carry_out(van, van=van)
say(group, *reader.feed, timeout=90)
verdict(vans - reader.given(), f"the reader lacks the results of {sorted(vans - reader.given())}")
