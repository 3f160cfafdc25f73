# Bug 351: a rank in the next store was not read

Status: fixed. Found by a tester of the fix of bug 346.

A paused group was snapshotted, started, moved to a new store and paused again, all before its first backups. Back on the snapshots it acknowledged a revoked vehicle, and a query lacked an acknowledged report.

A leader followed the note to the next store, but looked only for backups there. It now looks for a rank too.

`histories/rank_in_the_next_store_is_not_read.py` is broken without the fix. It must win a race, so it is run by hand and not in CI.
