# Bug 866: a pause left archived reports out of the backup

Status: fixed. Found by a tester of restores.

A restore from the archive, 20 s into a pause, gave back 69,514 of 208,524 archived bytes.

**Cause.** In a pause, a leader made no backup for a change of its manifest. So segments that were archived since the last one stayed unnamed.

**Fix.** It also makes one if more has been archived. That comes after the usual rest of at most 10 s, and `archive pause` does not wait for it.

**Test.** `testing/reproductions/sources/pause_during_uploads.py`.
