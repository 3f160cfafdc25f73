# Bug 2104: just after a loss, a slow clock's new command is held

Status: open. Found by a tester of [bug 1900's fix](commands-that-a-restore-lost.md), which caused it.

A sender that is 90 s slow dates its commands before the loss, for 90 s. They are shown as `held`, and wait for an admin.
Such a command has the same bytes as a copy of a lost one. Any allowance for slow clocks would let a cancelled command run, which is worse, so the fix stays.

The test, which is expected to fail, is `commands::known_issue_2104_a_new_command_that_a_slow_clock_dates_before_a_loss_is_not_held`.
