# Bug 1442: a restored group confirms a result and saves it nowhere

Status: open. Found by a tester of the fixes to mailboxes and restores.

**How it shows.** A van stores a command that is later than the last backup. The restored group replies to its result, so the van forgets it. The feed says nothing.

**Cause.** A result needs a letter, and the feed is told of a miss only for an id that the mailbox has spent.

**Not yet tried.** Keep such a result in a letter that has no sender. To tell the feed of every unknown id would let any vehicle stop its readers.

**Test.** `mailboxes/command_after_the_backup.py result`, which is expected to fail.
