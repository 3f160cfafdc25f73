# Bug 1154: one sender's cancel bars another's command

Status: open. Found by a tester of the fixes to mailboxes and limited readers.

**How it shows.** A sender that cancels another's command by its id is refused, but that id is barred in the mailboxes which it has yet to reach.

**Cause.** The mark of bug 902 names no sender. We kept that fix, since this refusal is by name and a new key gets past it.

**Not yet tried.** Keep the sender with the id.

**Test.** `mailboxes/marks_that_say_too_little.py sender`, which is expected to fail.
