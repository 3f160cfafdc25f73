# Bug 867: a restore lost the archive of an unfinished recovery

Status: fixed. Found by a tester of restores. It lost 150 of 150 archived reports.

**Cause.** The survivors' disks outranked the backup, whose objects they had yet to adopt.

**Fix.** The backup's objects are a source for every segment that was settled before the cut, even for parts listed as lost.

**Test.** `testing/reproductions/sources/archive_of_an_unfinished_recovery.py`.
