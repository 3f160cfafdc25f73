# Bug 90: `restore` had the root sign what a forged backup said

Status: fixed. Found by the review of 7bb62ac.

Someone with the store's credentials swapped the root's successor in the backups, and mended the checksums. `restore` founded a group whose successor was theirs.
In the same way, a forged erasure made `restore --in-place` destroy reports that had never been archived.

Only the root's statements in a backup were signed, and they were checked against the roots that the same backup named. Those of an earlier root, which may have been stolen, were signed again too.

The first root and its successor are now kept in `authority/lineage.json`, and a backup must agree with them. Of an earlier root's records, only the revocation of a known key is taken.
Each backup also has a tag under a key that servers hold in the directory and the authority derives, and both forms of `restore` refuse one whose tag is wrong or whose layout makes no sense.
That changes the formats of the directory and of backups, and a backup is encoded once more as it is made.

That key never changed, so a server's thief could go on forging backups after the cure. [Bug 128](bug-128-stolen-backup-key-outlives-the-cure.md) replaced it with a key for each series.

The tests are `a_restore_takes_neither_roots_nor_an_earlier_roots_credentials_from_a_backup`, `restore_signs_a_thiefs_successor.py` and `forged_erasure_purges_reports.py`.
