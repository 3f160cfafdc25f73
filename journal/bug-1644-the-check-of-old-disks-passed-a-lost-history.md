# Bug 1644: the check of old disks passed a lost history's

Status: fixed. Found by a tester of restores.

`inspect --left-behind` passed disks with the only copies of reports that an unsafe recovery had given up. The restore still counted some, and the van had used the others' numbers again, so no count showed them.

A restore now also records each shard's blackouts and cuts, and the parts that it had given up. The check names the vehicles that a disk heard from after it left that line, or since a loss that the disk does not list itself.

The cases are `histories/left_behind_misses_a_lost_history.py`, plain and with `tail`.
