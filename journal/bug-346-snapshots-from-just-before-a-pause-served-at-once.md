# Bug 346: snapshots from just before a pause served at once

Status: fixed. Found by a tester of the fix of [bug 332](bug-332-snapshots-of-an-archive-that-stayed-paused-served-at-once.md).

The disks were snapshotted, the group was started, and its archive was paused before the first backups. Back on the snapshots, it acknowledged a revoked vehicle, and a query lacked an acknowledged report.

A leader looked for the rank that a paused group leaves only if its own directory had the pause. It now always looks, which costs each shard one more request after a blackout.

A store that takes no write at all still gets no sign, and the guide says so.

`histories/snapshots_from_just_before_a_pause.py` is broken without the fix.
