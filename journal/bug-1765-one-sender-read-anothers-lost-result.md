# Bug 1765: one sender read the result of another's lost command

Status: fixed, but for [a limit](../docs/limits.md#commands). [A command is signed once](a-command-is-signed-once.md) has the last of it. Found by a tester of the fixes.

The fix of bug 1442 showed a result that had no sender to any sender who gave its id, which is a hash of a name and a key. Now only admins and readers see it.

A sender who sent a command under that id before the result came still got it. The fix is [bug 1762's](bug-1762-a-lost-commands-result-went-to-another.md). An inbox also repeated its last result for any sender's equal command, and now compares the senders.

**What is left.** A vehicle of 0.3.0 or before still does that, so a command is rejected unoffered if such a vehicle's result comes for its id. If the lost history had taken that result, no server can tell.

The tests are `inbox::the_last_result_is_repeated_for_no_other_senders_command` and `mailboxes/repeats_after_a_restore.py results`. With `old-equal`, it has such a vehicle.
