# Bug 4276: a buyer missed its own reports after a restore

Status: fixed. Found by a tester of the fixes to access.

A restore lost four reports from just before a buyer's `--since`, and gave their numbers to the buyer's. The buyer got two of its six, with exit 0.

The check of [bug 4229](bug-4229-a-buyer-missed-reports-after-an-unsafe-recovery.md) ran only in a group that had had an unsafe recovery. It now runs too for a credential that was issued in another group than the server's, which is one that a restore has taken over.

We first went by `Directory::restoration`, but only release 0.1.0 set that. A later restore founds a new group.

It costs one more read for each query that withholds anything, until the credential is issued again.

`access/buyer_misses_reports_after_a_restore.py` is broken without the fix.
