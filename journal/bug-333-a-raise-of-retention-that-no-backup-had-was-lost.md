# Bug 333: a restore lost a raise of retention that no backup had

Status: fixed. Found by review of the fix of [bug 319](bug-319-a-restore-brought-back-a-shorter-retention.md).

Retention was raised while the archive was paused. A restore in place brought back the shorter age, and reports that the operator had meant to keep expired. A restore from the archive brought it back too.

Both believed the latest backup. But a raise may follow any backup, while the archive is paused or down or in the last seconds, and nothing that survives shows whether one did.

Both now turn retention off, as an unsafe recovery does, and print the `retain` command for the last age that is known. That command asks before it deletes.
To refuse a raise until a backup has it was the other option, but reports would expire while the store was down.

The cost is that after any restore, reports are kept until the operator runs `retain`. The guide used to promise that a group restored from the archive had the old one's retention (P146 in the audit). No format changes.

`histories/in_place_brings_back_a_shorter_retention.py paused` and `histories/restore_brings_back_a_shorter_retention.py`, in `testing/reproductions`, fail without the fix.
