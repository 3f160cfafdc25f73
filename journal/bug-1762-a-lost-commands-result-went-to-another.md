# Bug 1762: a lost command's result went to another command with its id

Status: fixed, but for [a limit](../docs/limits.md#commands). [A command is signed once](a-command-is-signed-once.md) has the last of it. Found by a tester of the fixes.

The fix of bug 1442 gave a result that had no sender to any later `send` of its id. So `lock` was `done` by the result of a lost `unlock` under the same key.

Such a `send` is now refused, as for any command that has ended and been forgotten.

A command that was sent *before* the result came still got it, since a receipt had only the id. A receipt now has [a digest of its command](commands-that-a-restore-lost.md#results), and one without counts only for a letter that was offered.

**What is left.** A loss may hide an offer of any command that was signed before it. A receipt with no digest must count for those, or no restored command would get its result from such a vehicle.

The tests are `commands::the_result_of_a_command_that_a_restore_lost_is_kept_and_given_to_no_sender`, `commands::another_command_that_waits_under_a_lost_ones_id_does_not_get_its_result`, and `mailboxes/repeats_after_a_restore.py` with `results` and `old`.
