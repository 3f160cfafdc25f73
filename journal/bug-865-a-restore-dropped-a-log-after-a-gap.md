# Bug 865: a restore dropped a log after a gap

Status: fixed. Found by a tester of restores. Revoked vans were served.

**Cause.** A log that began after its checkpoint ended gave no entries, and was not called damage.

**Fix.** The disk is named, and the log's revocations, replaced keys and erasures are taken. Its reports are still lost, with the entries in the gap.

**Test.** `testing/reproductions/sources/log_later_than_its_checkpoint.py`.
