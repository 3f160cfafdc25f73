# Bug 90: `restore` had the root sign what a forged backup said

Status: fixed.

Someone with the store's credentials swapped the root's successor in the backups, and mended the checksums. `restore` founded a group whose successor was theirs.
In the same way, a forged erasure made `restore --in-place` destroy reports that had never been archived.

Only the root's statements in a backup were signed, and they were checked against the roots that the same backup named. Those of an earlier root, which may have been stolen, were signed again too.

The first root and its successor are now kept in `authority/lineage.json`, and a backup must agree with them. Of an earlier root's records, only the revocation of a known key is taken.
Each backup also has a tag under a key that servers hold in the directory and the authority derives, and both forms of `restore` refuse one whose tag is wrong or whose layout makes no sense.
That changes the formats of the directory and of backups, and a backup is encoded once more as it is made.

The tag's key never changes, so a thief who has both a server's files and the store's credentials can still forge vehicles, erasures and settings, as that server could before it was removed.
Replacing the store's credentials stops that only while the new ones stay secret, which is bug 128.

The tests are `a_restore_takes_neither_roots_nor_an_earlier_roots_credentials_from_a_backup`, `restore_signs_a_thiefs_successor.py` and `forged_erasure_purges_reports.py`.
