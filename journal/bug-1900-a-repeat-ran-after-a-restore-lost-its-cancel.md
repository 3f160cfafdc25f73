# Bug 1900: a repeat ran after a restore had lost both its send and its cancel

Status: fixed, but for [a limit](../docs/limits.md#commands). [A command is signed once](a-command-is-signed-once.md) has the last of it. Found by a review of the fixes to mailboxes.

**How it showed.** After the last backup, `unlock` was sent and cancelled. After the restore its `send` was repeated, and the van did it.

**Cause.** A restore held only the letters that it kept, and `command send` signed each repeat anew.

**Fix.** A repeat has its first dates, and a mailbox holds whatever was signed before its last loss. [The design](commands-that-a-restore-lost.md) has the options and the cost, and shows why only the sender can tell.

**Tests.** `mailboxes/repeats_after_a_restore.py cancelled` and `commands::a_copy_of_a_command_that_was_lost_with_its_cancel_is_held_and_a_new_command_is_not`. `commands::a_mailbox_says_that_it_may_have_lost_a_cancel_...` shows the limit.

The recorder's judge is looser by this: it allows a hold for a command that was signed while the restored servers were starting.
