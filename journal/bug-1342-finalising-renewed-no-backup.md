# Bug 1342: finalising renewed no backup

Status: fixed. Found by a tester of bug 891's fix.

Backups list the stores that were left only from group version 3, and an idle shard's is renewed hourly. So a restore soon after finalising forgot such a store, and `erase --now` succeeded while it had every report.

A change of the group version, or of that list, now renews the backups. See also [bug 1349](bug-1349-a-restore-forgot-unlisted-stores.md).

The case is `released/restore_soon_after_finalising_forgets_a_left_store.py`.
