# Bug 318: snapshots that were taken while the archive was paused served at once

Status: fixed.

Found by a tester of the operator's tools.

The archive was paused, the disks were snapshotted, and the group moved to another store. When the disks later went back to the snapshots, the group served with no restore. It accepted a revoked vehicle, and gave an erased one's reports.

A paused group writes no backup, so the first store had none that was later than the snapshots. It had the note that the group had left, but only `restore` read that.

A leader that looks for a later backup now reads the note too. If that is of its directory's epoch or a later one, it asks the next store as well, and so on.
To take the note itself for the sign was the other option. But it is written before the move, so an interrupted `archive set` and a blackout would then stop a sound group.

The cost is one more request for each shard after a blackout. If there is such a note, and the next store is gone or the archive was to be turned off, the shard waits as for any store that cannot be asked. `restore --in-place --revoked` ends that, and so does
deleting the note, as the leader's log says.

A group whose archive stays paused from the snapshots onwards still left no sign. That is [bug 332](bug-332-snapshots-of-an-archive-that-stayed-paused-served-at-once.md).

`histories/snapshots_of_a_paused_archive.py`, in `testing/reproductions`, has three cases.
