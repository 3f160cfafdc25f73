# Bug 2102: a refused send fixed the dates of the next

Status: fixed. Found by a tester of [bug 1900's fix](commands-that-a-restore-lost.md), which caused it.

A full mailbox refused a command with a life of 12 s. It was sent again for 30 days, and kept the 12 s. A date from a fast clock also outlived the clock's mending, and outranked later settings.

**Fix.** The dates are withdrawn if the command's only call was refused. After a call with no answer they stay, since a copy may have arrived. A date in the future is never repeated, and a repeat with another `--expires` warns that the first stands.

**Test.** `mailboxes/refused_send_leaves_no_dates.py`.
