# Bug 309: a folder's listing missed a backup that was being replaced

Status: fixed. Found by a tester of the clients.

On a slow mount, the table's keeper took the backup that is kept from before a fresh rekey for the latest. Its table lost every later report, revocation and erasure.
Likewise `restore`, beside a group that was still running, took a shard for one with no backup. Both exited 0.

The library lists a folder by reading its names and then looking at each file, and leaves out a file that has gone by then. So it could give neither the old backup nor the new.
The fix of [bug 261](bug-261-a-new-keeper-missed-a-backup.md) looked again only in the keeper, and only if a folder showed nothing at all.

Backups are now listed by name alone (`Store::names`). The new one is written before the old is deleted, and a shard's few names come in one read, so one of them is always there. If it has gone
by the time that it is read, the reader lists again, as it always did. The second look of bug 261 is now part of `backups::latest`, so `restore` has it too, for one more listing.

`answers/listing_misses_a_replaced_backup.py`, alone and with `restore`, was broken before the fix and holds after it.
