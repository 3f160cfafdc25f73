# Bug 1743: a restore missed what an earlier release had given up

Status: fixed. Found by a tester of the fix of [bug 1344](bug-1344-a-given-up-report-is-acknowledged.md).

Release 0.2.0 gave up a report whose van had missed the ack. Today's release restored that group, and then acknowledged the report. The van erased the only copy.

**Cause.** The new group takes an inherited segment that is wholly lost for one that its restore has allowed for. But a restore allowed only for its own losses.

**Fix.** A restore also spoils the hashes for whatever a shard gave up before group version 3.

**Test.** `sources/held_report_that_was_given_up.py --released`.
