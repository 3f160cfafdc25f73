# Bug 1647: a restore missed a step of the clocks that a backup had

Status: fixed. Found by a tester of restores.

The clocks were fast at one shard's last backup, and were then put right. Another shard's backup listed that step. After a restore, a query of the lost reports' dates was empty, and exited 0.

**Cause.** The restore's date was turned into group time by the shard's own, fast, offset. So the lost span seemed to end before the step.

**Fix.** That date is now converted by the last step. Reading showed three more ways to miss one:

- Only the latest record's steps counted. Now each history's do. An earlier list of the same history is left out, since its last spell would never end.
- A step just before a log's last entry counted as seen, though a leader may take 10 s to hear of it.
- A step brought no backup, so for up to an hour the store might lack it. Now it brings one of each shard.

**Tests.** `sources/step_that_another_shards_backup_saw.py`, the unit tests of `clock_steps.rs`, and `backups::a_step_of_the_clocks_is_backed_up`.
