# Bug 1763: the repeat of a setting that a restore lost replaces a newer value

Status: fixed, except for a repeat with new dates. Found by a tester of the fixes.

**Cause.** The restore had lost the key, and `command send` signed the repeat anew, so it was the value that was signed last.

**Fix.** A repeat has its first dates, so the newer value stands and the repeat is refused. [The design](commands-that-a-restore-lost.md) has the options that lost.
The first form left the repeat `replaced`, which says that it was never offered. The simulation's judge caught that, and it is now `abandoned`.

**Tests.** `mailboxes/repeats_after_a_restore.py setting` and `commands::a_copy_of_a_setting_that_a_restore_lost_replaces_no_newer_value`.
`commands::known_issue_1763_the_repeat_of_a_setting_that_a_restore_lost_replaces_no_newer_value` signs anew, and is expected to fail.
