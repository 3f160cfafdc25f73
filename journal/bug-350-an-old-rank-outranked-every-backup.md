# Bug 350: an old or false rank outranked every backup

Status: fixed. Found by a tester of the fix of bug 346, which caused it.

A lost history had left a rank under a later root. It hid the present history's backups, so snapshots served at once. And a false rank, from anyone who could write to the store, stopped a group after every blackout, even once it had been restored. Nothing named the object.

Since that fix a leader took the later of the backup and the rank, paused or not, and nothing deletes a rank.

Unless the archive is paused, a rank now counts only if it is of the latest backup's series. A leader's log names a rank that is later than every backup.
A false rank of the present series still stops its shard after a blackout, as a false backup does, until it is deleted or the group is restored.

`histories/lost_historys_rank_hides_the_backups.py` is broken without the fix. It goes by fixed waits, so it is run by hand and not in CI.
