# Bug 207: `recover` opened a group that had gone back to snapshots

Status: fixed.

Found by a tester of the fix of [bug 192](bug-192-a-recover-that-could-not-end-lost-the-archive.md).

Every disk went back to a snapshot, and the group served nobody, since the archive had later backups. A plain `recover` then succeeded. A vehicle that had been revoked was acknowledged, and an erased report was read.

A shard compares its log with its backup only while the group names a store. `recover` forgot the store, so the wait ended, and the new series then outranked the backups.

`recover` now looks at the group's status first. If a shard is behind its backup, it refuses, and prescribes `restore --in-place`. A thief's store could show that sign too, so `--archive` and the new `--forget-archive` skip the look.
A shard that has no leader, or whose store has not answered, may yet show the sign, so the archive is then kept, but paused.

A leader says that it is waiting for the store only after 5 s. The cost is therefore 7 s for each `recover` of a group with an archive, and 21 s if a shard has no leader.
The look comes before the roll call, so it does not see a blackout that begins while the command runs.

`commands/recover_opens_a_group_that_has_gone_back.py` shows it, and follows the advice.
