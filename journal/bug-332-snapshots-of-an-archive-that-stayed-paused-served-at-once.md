# Bug 332: snapshots of a group whose archive stayed paused served at once

Status: fixed. Found by review of the fix of [bug 318](bug-318-snapshots-of-a-paused-archive-served-at-once.md).

The archive was paused, and the disks were snapshotted. The group ran on, still paused, and a vehicle was revoked. Back on the snapshots, it served with no restore. It acknowledged the revoked vehicle, and a query lacked an acknowledged report.

The only sign of snapshots was a later backup, and a paused group wrote none.

A leader that has made no backup now writes the rank that one would have had to `group-ID/ranks/SHARD`, once, even in a pause. After a blackout in a pause, a leader takes that rank as it does a backup's.
To stop after every blackout in a pause was the other option, but that would stop sound groups. To go on with backups would delete objects from a store that is being copied.

The cost is that a paused store is no longer quite still (P135 in the audit): each new leader writes one object of a few bytes. A copy may do without those. After a blackout in a pause, each shard makes one more request. No format changes.

Like a backup, the rank comes about 2 s after a leader begins. It has no revocations, so the restore must still be given those of the pause as `--revoked`. A store that `recover` has paused may be a thief's, and gets no rank, so until `archive set` that group is like one with no archive.

`histories/snapshots_of_an_archive_that_stays_paused.py`, in `testing/reproductions`, fails without the fix.
