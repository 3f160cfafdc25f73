# Bug 1643: a restore ignored a lost history's endings

Status: fixed. Found by a tester of restores.

**How it showed.** A restore was given the disks that an unsafe recovery had given up, or a store that it had forgotten. A van that those had as revoked was served, and erased reports came back.

**Cause.** A source from before a finished recovery was passed over, as if the recovery had repeated its endings. But that repeats only what its backup has. And only one backup of each shard was read.

**Fix.** Every such source is now a witness, as are shards that only the lost history had, and each other store's last backup. It is known to be older than any key that was given since, so it ends no such key.
Its erasures go [by date](bug-1640-a-restore-erased-later-reports.md). A backup under a key that a cure has ended still needs `--trust-earlier-backups`.

The first fix missed a shard that had split after the recovery, since a child's own log does not count that. If only the lost history had split, the restore is refused, as for any two forks.

**Tests.** `histories/restore_takes_a_lost_historys_endings.py` with `disks` and `second-store`, and the unit test `a_lost_history_ends_only_a_key_that_has_not_been_replaced_since`.
