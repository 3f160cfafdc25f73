# Bug 1151: a cancel succeeds for a done command that is forgotten

Status: open. Found by a tester of the fixes to mailboxes and limited readers.

**How it shows.** `command cancel --vehicles` exits 0 though a vehicle has done the command, if its mailbox has since forgotten it.

**Cause.** A spent id does not say whether its letter was offered, so the answer is `no_such_command`, which a rollout's cancel excuses.

**Not yet tried.** Keep that with the id.

**Test.** `mailboxes/marks_that_say_too_little.py cancel`, which is expected to fail.
