# Bug 4502: `erase --until` takes the next driver's results from a closed parent

Status: open. Found by a tester of the fixes to erasures. 0.4.0 has it too.

A van had results of two drivers. Its disks were copied, its shard split, and `erase --until` took the first driver's results. The children's backups were then lost. A restore from the parent's backup and the copies had no result at all. That happened in 2 runs of 2, and not when the children's backups were there.

**Cause, by reading.** `Leader::erase_mail` takes a closed shard's commands for stale copies, and erases them all, whatever the bound. But a restore makes a child that has no source from those copies, and prefers the parent's later backup to the disks. No fix has been tried.

**Test.** `histories/erasure_empties_a_closed_parents_later_results.py`, which is expected to fail.
