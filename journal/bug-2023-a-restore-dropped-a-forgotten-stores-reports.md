# Bug 2023: a restore dropped a forgotten store's reports

Status: fixed. Found by a tester of restores.

Twenty reports were archived in a store that an unsafe recovery forgot, and a second store was set. A restore from both kept none of them, named no loss, and advised deleting the old group's folder.

**Cause.** Only each shard's latest backup was a source. An outranked one gave only its endings.

**Fix.** Such a backup now counts like a snapshot, if it has reports that the latest lacks. So [bug 1500](bug-1500-an-idle-recovery-outranked-a-snapshot.md)'s rules keep those reports, or name their loss.
The objects are written again from whichever store has them, so a first store that has lost its own costs none of the second's.

**Test.** `histories/forgotten_store_has_reports.py`, also with `busy` and `emptied`.
