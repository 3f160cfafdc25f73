# Bug 920: with one backup missing, the table forgot an erasure and a revocation

Status: fixed. Found by a tester of readers.

The keeper learnt of shards only from the listing of backups, and remembered them only in memory. If a child's backup had gone before it started, it wrote what the parent knew, and exited 0.

It now also expects a backup of each shard that has objects in the table or the store, or a hold. Every shard that a keeper has met has a hold, so that serves as its memory.
After a restore in place, it takes the shards of the new history from all of that history's backups. It took them from the first, and so would have taken a later child for a lost one.

It costs two more listings a round. The test is `answers/table_forgets_an_erasure_if_a_backup_is_missing.py`.
