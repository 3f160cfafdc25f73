# Bug 292: an unreadable backup kept the table on a lost history

Status: fixed. Found by review of the fix of bug 267.

A shard had split in a history that `restore --in-place` gave up, and a child's last backup was garbled. Nothing ever replaces that backup. The table went on giving the lost history's reports for that prefix, and took no new ones. A garbled backup of a present shard did the same until it was replaced.

The keeper gave up on a whole prefix at the first backup that it could not read.

It now follows the backups that it can read. Any one of the present history says which shards exist, so a lost shard's own backup is no longer needed. For any other shard whose backup cannot be read, the keeper warns, and leaves its reports as they are if it can tell that the table has followed it into the present history. Otherwise it leaves them out until the backup can be read. The prefix's vehicles wait, since they would go back to what a parent knew.

A tester of the clients found that the table had both histories if such a backup was moved away, as the guide advises. So the keeper also takes out a shard that has no backup, if the present history does not list it. That is the script's `lost moved`.

The cost is a short table, with a warning, in one more case. That is when a group has been restored in place, a prefix has archived nothing since, and a keeper that has just started fails to read one of its backups. If the keeper can read no backup of the present history at all, it cannot know of the restore, and only warns.

`unreadable_backup_keeps_the_table_on_a_lost_history.py` fails without the fix, with `lost` and with `own`.
