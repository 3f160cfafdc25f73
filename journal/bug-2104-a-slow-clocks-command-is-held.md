# Bug 2104: just after a loss, a slow clock's new command is held

Status: [a limit](../docs/limits.md#commands), which is shown and loses nothing. Found by a tester of [bug 1900's fix](commands-that-a-restore-lost.md), which caused it.

A sender that is 90 s slow dates its commands before the loss, for 90 s. They are shown as `held`, and wait for an admin.
Such a command has the same bytes as a copy of a lost one. Any allowance for slow clocks would let a cancelled command run, which is worse, so the fix stays.

The test is `commands::a_new_command_that_a_slow_clock_dates_before_a_loss_is_shown_as_held_until_it_is_released`.
