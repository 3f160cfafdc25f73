# Bug 1401: a restore missed a large group's survivors

Status: fixed. Found by a tester of bug 780's fix.

Three of 80 servers ran on, with a shard's quorum and their store. `restore` exited 0 after 13 s, and they then acknowledged a report that it lacked.

A region's servers share two looks a second for the roll call, lost ones included. So each survivor looked only every 40 s.
To have them look more often would not help with released servers. So the call now lasts until each server has had its turn, before the note is left.
Copying counts towards that time. Otherwise it costs half a second for each server of the largest region.

The case is `histories/restore_misses_a_large_groups_survivors.py`, which is `manual` since it needs 80 servers.
