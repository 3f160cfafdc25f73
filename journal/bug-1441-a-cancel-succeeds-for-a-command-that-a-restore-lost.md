# Bug 1441: a cancel succeeds for a command that a restore lost

Status: fixed. Found by a tester of the fixes to mailboxes and restores.

**How it showed.** A van stores a command that is later than the last backup. After the restore, the sender repeats it and cancels it. That exits 0, but the van does it, and its result is dropped.

**Cause.** Only letters that survive a restore are marked as perhaps offered. A repeat that is signed anew looks like a new command.

**Fix.** A lost command lives for at most 30 days. So a shard refuses to cancel any letter that it took within 30 days of its last loss, or any id that it does not know in that time. `--force` ends such a letter as `abandoned`. A vehicle's receipt now counts for a letter that this history never offered, even if that has expired or been replaced. The time of the loss follows from the shard's lost spans, so this needs no new state and holds on group version 2.

| Other option | Why not |
|---|---|
| Doubt only until the vehicle shows that it holds no command | It may have finished the command in the lost history, and the cancel would again succeed |
| Mark each new letter as offered | Settings would no longer replace each other, and a parked vehicle's mailbox would fill |
| Ask the vehicle for the ids that it remembers | Deployed firmware cannot say, and a cancel matters most while the vehicle is out of reach |
| Put the date of first signing in the id | An id that comes from a `--key` has no room for it, and those are the ones that are repeated |

**Cost.** For 30 days after a restore or an unsafe recovery, `cancel` fails for new commands too, and says to give `--force`. In that time `expired`, `replaced` and `revoked` speak only for the history that is left.

**Tests.** `commands::a_command_that_a_restore_lost_cannot_be_cancelled_and_its_repeat_gets_its_result`, `commands::cancels_succeed_again_once_all_that_a_restore_lost_has_expired` and `mailboxes/command_after_the_backup.py cancel`. The recorder's judge used to excuse this bug, and no longer does. It showed that the first form of this fix also doubted a cancelled command that the mailbox had forgotten.
