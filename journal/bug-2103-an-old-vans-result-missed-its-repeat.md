# Bug 2103: an old van's result missed its command's repeat

Status: fixed, but for [a limit](../docs/limits.md#commands). [A command is signed once](a-command-is-signed-once.md) has the last of it. Found by a tester of [bug 1762's fix](commands-that-a-restore-lost.md#results), which caused it.

A van of 0.2.0 did a lost command. Its receipt had no digest, so the result was kept with no sender. The van repeats only its last result, so a repeat that waited behind another command ended as `rejected`.

**Fix.** Such a receipt now counts for a letter that was signed before the loss, as a true copy is.

**What is left.** With new dates, nothing tells a repeat from another command. To give it the result would bring back bug 1762, in which a `lock` that never ran is `done`. That is worse than a result which only admins and readers get.

**Tests.** `mailboxes/repeats_after_a_restore.py old`. With `old-anew`, the repeat with new dates must be refused.
