# Bug 1763: the repeat of a setting that a restore lost replaces a newer value

Status: fixed, but for [a limit](../docs/limits.md#commands). [A command is signed once](a-command-is-signed-once.md) has the last of it. Found by a tester of the fixes.

**Cause.** The restore had lost the key, and `command send` signed the repeat anew, so it was the value that was signed last.

**Fix.** A repeat has its first dates, so the newer value stands and the repeat is refused. [The design](commands-that-a-restore-lost.md) has the options that lost.
The first form left the repeat `replaced`, which says that it was never offered. The simulation's judge caught that, and it is now `abandoned`.

**Tests.** `mailboxes/repeats_after_a_restore.py setting` and `commands::a_copy_of_a_setting_that_a_restore_lost_replaces_no_newer_value`.
`commands::a_mailbox_says_that_it_may_have_lost_a_setting_...` signs anew, and shows the limit.
