# Bug 870: a restore looked for objects in only one of its stores

Status: fixed. Found by a tester of restores.

A copy of the store was given as a second `--from`, and the new group had none of the 50 reports in it.

**Cause.** Each region's objects were read from the store that had its latest backup.

**Fix.** An object that is missing or garbled there is taken from any other `--from`, if it has the manifest's checksum. The same holds for those that are merged with the disks' reports.

**Test.** `testing/reproductions/sources/objects_in_a_second_store.py`.
