# Bug 37: a restore followed a split that had been undone

Status: fixed. Found by the review of 7bb62ac.

A shard split after a cold copy, and the group went back to the copy. A later restore from the archive closed the shard again, so a query gave 5 of 15 reports with no error, and a revoked vehicle got in.

The lost children's backups stay in the store for good, and `restore` took any sign of a split for the truth.

A backup now counts only if no later history disowns its shard: a child is judged by its parent's backup, and a root by the latest of all (`server/src/pedigree.rs`). The test is the log's random number, since an id can be given out again. [The rule](whose-is-what-in-the-store.md) has the rest. It costs nothing.

`a_split_that_was_undone_is_not_taken_up_by_a_later_restore_from_the_archive` in the simulation shows it, as do `restore_follows_a_lost_split.py` and `restore_takes_lost_historys_split.py`.
