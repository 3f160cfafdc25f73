# Bug 893: erasures forgot a store that was left, or returned to

Status: fixed, from group version 3. Known from reading, and shown by a tester of restores.

After a plain `erase` had been purged, `status` said nothing of a former store that had every byte. And when the archive was copied back over that store, `erase --now` exited 0 before a sweep had deleted them.

**Cause.** Only `--now` looked at the leftovers. A finished purge was repeated in another store only if a history had been lost.

**Fix.** Once anything has been purged, `status` names each leftover until it is declared wiped. It does not name the vehicles. Every move to another store now reopens the finished erasures, which writes no segment again.

**Cost.** After a move, old erasures show as outstanding, and even overdue, until a sweep of the new store has been confirmed.

**Tests.** `archive/plain_erasure_forgets_a_store_that_was_left.py` and `archive/purge_passes_over_a_store_that_was_returned_to.py`.
