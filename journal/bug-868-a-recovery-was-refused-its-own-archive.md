# Bug 868: after an unsafe recovery, the advice lost the archive

Status: fixed. Found by a tester of restores.

The survivors had never heard of the group's first store. `archive set` blamed a second `bootstrap`, and the restore that it advised lacked all 150 archived reports.

**Cause.** The refusal knew only one way to meet such a store. The loss was that of [bug 867](bug-867-a-restore-lost-the-archive-of-an-unfinished-recovery.md).

**Fix.** It names the recovery, and advises a restore from both the store and the disks. That restore also takes the backup's revocations and erasures, since a log that
names no store cannot have repeated them. The running group still may not take the store, since it has been serving without those.

**Test.** `testing/reproductions/sources/archive_that_a_recovery_forgot.py`.
