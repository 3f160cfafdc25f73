# Bug 881: a restore undid the endings of an unfinished recovery

Status: fixed. Found by a tester of restores. A revoked van was served, and erased reports were given out.

**Cause.** Sources from before an unsafe recovery were skipped, as if it had repeated their endings.

**Fix.** They count until the base's ledger says that it has.

**Test.** `testing/reproductions/sources/endings_of_an_unfinished_recovery.py`.
