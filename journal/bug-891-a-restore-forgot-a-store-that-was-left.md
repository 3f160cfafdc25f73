# Bug 891: a restore forgot a store that was left

Status: fixed, for backups and disks of group version 3. Found by a tester of restores.

The archive moved, and the group was restored from the second store. `erase --now` then exited 0, while the first had 20 of 20 reports.

**Cause.** The list of stores that were left was only in the directory, and a restore takes only part of that.

**Fix.** Backups now have the list, and the new group begins with it.

**Test.** `archive/restore_forgets_a_store_that_was_left.py`.
