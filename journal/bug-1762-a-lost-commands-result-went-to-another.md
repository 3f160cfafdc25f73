# Bug 1762: a lost command's result went to another command with its id

Status: fixed in part. Found by a tester of the fixes.

The fix of bug 1442 gave a result that had no sender to any later `send` of its id. So `lock` was `done` by the result of a lost `unlock` under the same key.

A receipt has only the id, so nothing can check the payload. Such a `send` is now refused, as for any command that has ended and been forgotten.

If the other command was sent *before* the result came, it still gets it. To keep the two apart needs two letters under one id, and would deny every true repeat its result. That was not built. To undo the fix would drop these results again.

The tests are `commands::the_result_of_a_command_that_a_restore_lost_is_kept_and_given_to_no_sender` and, expected to fail, `commands::known_issue_1762_another_command_that_waits_under_a_lost_ones_id_does_not_get_its_result`.
