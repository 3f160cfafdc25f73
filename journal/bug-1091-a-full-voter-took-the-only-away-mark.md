# Bug 1091: a full voter took the only away mark

Status: fixed. Found by a tester of new fixes. No release had it.

One disk was full, another server was stopped for maintenance, and then the power was cut. Every shard waited for the stopped server.

Only one voter can be marked away, and the first fix of bug 806 had marked the full one. The fix is that of [bug 1090](bug-1090-making-room-did-not-resume-a-shard.md).

The case is `stalls/full_disk_and_a_power_cut_amid_maintenance.py`.
