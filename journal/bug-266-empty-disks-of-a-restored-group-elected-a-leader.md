# Bug 266: the empty disks of a restored group elected a leader while the heir waited

Status: fixed. Found by a tester of the fix of bug 235.

That fix has `unsafe-recover` give up a shard whose remaining disks have only a restore's first checkpoint. But if the heir could not read its backup at once,
those two elected one of themselves, and the old log went on from the moment of the restore. Later archived reports could not be read, that log's backups outranked
the good one, and the command did not end.

The fix had changed what such a replica tells the operator, and not whether it stands for election.

Now it does not stand, like an empty disk in a group that was never restored. `bootstrap` ends that, as it does there.

The test of bug 235, `empty_disks_count_as_lost_in_a_group_that_was_restored_too`, now has the store away for 20 s. It fails so without this fix.
