# Bug 4092: a discarded replica returned after a slow wipe and a crash

Status: fixed. Suspected in [bug 3100](bug-3100-a-full-server-rewrote-its-log.md), and shown by a tester who tried earlier suspicions. It lost nothing.

The log's engine saves the marks of discarded replicas, rewrites what is live, and then deletes every file that has nothing live. If a sync hung in between, a replica could be discarded and the log go on to another file. The file with that mark was deleted, and after a crash the replica's rewritten entries were back.

**Fix.** A wipe keeps one key alive in the newest file until the engine has finished, so that no file from then on is deleted. That costs two small writes for each wipe. To hold discards off instead would stop the log's writer behind a slow wipe.

A full disk's reclaim makes the same call, and has no such key, since it cannot spare the writes. It would need a whole file of the log to be written during one sync, on a disk that takes no new reports.

**Test.** `a_replica_that_is_discarded_during_a_wipe_stays_discarded`, in the storage's log. It takes the engine's steps one by one.
