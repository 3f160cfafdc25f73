# Bug 1442: a restored group confirms a result and saves it nowhere

Status: fixed. Found by a tester of the fixes to mailboxes and restores.

**How it showed.** A van stores a command that is later than the last backup. The restored group replies to its result, so the van forgets it. The feed says nothing.

**Cause.** A result needs a letter, and the feed is told of a miss only for an id that the mailbox has spent.

**Fix.** A shard that has ever lost history keeps such a result in a letter with no sender. Admins and readers have it in their feed. At first a repeat of the `send` made it that sender's, which was bug 1762. To put it in every sender's feed would show one sender another's result.

A result for an abandoned letter that was forgotten is now kept in the same way. A mailbox has at most eight such letters, so that a vehicle which makes them up cannot push out unread results. Beyond that there is no reply, and the vehicle keeps its result.

**Tests.** `commands::the_result_of_a_command_that_a_restore_lost_is_kept_and_given_to_no_sender` and `mailboxes/command_after_the_backup.py result`.
