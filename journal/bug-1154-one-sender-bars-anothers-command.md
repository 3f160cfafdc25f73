# Bug 1154: one sender's cancel bars another's command

Status: fixed. Found by a tester of the fixes to mailboxes and limited readers.

**How it showed.** A sender that cancels another's command by its id is refused, but that id is barred in the mailboxes which it has yet to reach.

**Cause.** The mark of bug 902 names no sender.

**Fix.** The bar has four bytes of a hash of the sender's name, and binds only that sender. An admin's binds all. Each sender's bars are counted apart (bug 1260).

**Tests.** `commands::a_senders_cancels_bind_its_own_sends_and_no_others_however_many_they_are` in the simulation, and `mailboxes/marks_that_say_too_little.py sender`.
