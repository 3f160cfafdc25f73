# Bug 334: after a restore, a shard with no backup answered short

Status: fixed. Found by a tester of the fix of [bug 302](bug-302-a-restore-forgot-a-site-that-no-backup-had.md).

A shard had no backup when its group was restored from the archive. A query by date for its lost reports succeeded without them. The guide promises that such a read is refused (P145 in the audit).

A restored shard counts the span from its backup until it begins again as lost. That was skipped if it had no backup, as if it had never had a report.

All of its time before the restore now counts as lost, as it already did for a shard that is given up with no backup. So a query by date that begins before the restore is refused with 410, even if the shard had in fact been empty. No format changes.

`histories/shard_with_no_backup_answers_short.py`, in `testing/reproductions`, fails without the fix.
