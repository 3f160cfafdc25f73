# Bug 4091: a full store never lost its expired tails, and so stayed full

Status: fixed. Found by a tester of the archive.

A round sent the newest reports first, and ended at that failure, before the deletions that would have made room.

**Fix.** A round does every step, and then tells of its first failure. A review of the design found the same mistake in three more places, and a wrong clock in a fourth. None of those has a test of its own.

| Where | Now |
|---|---|
| One tail that could not be deleted stopped the others, and the backlog | Up to 16 may fail |
| One object that could not be read ended a sweep, in silence | `status` names it, and expired objects are deleted all the same |
| A backup counted as failed if an earlier one could not be deleted | It counts, and the server logs a warning |
| A lost shard's tails expired by the store's dates for them | They go by the dates of their reports |

**Test.** `archive/full_store_never_loses_its_expired_tails.py`.
