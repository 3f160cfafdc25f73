# Bug 1340: a restore went back to a copy's older backups

Status: fixed. Found by a tester of restores.

`restore --from STORE --from COPY` exited 0. Half of the archived reports were gone, a revoked van was served, and erased reports were back.

**Cause.** The new group's store was that of the last shard's backup, and an idle shard's was the same in both. The copy lacked an object, so the restore took the copy's backup for a later one, and never compared their ranks.

**Fix.** Only a backup of a higher rank takes another's place. The store is the one with the latest backup of all. If that is not the one that the group used, the command says so, and the new group counts the other as left.

**Test.** `sources/copy_with_older_backups.py`.
