# Bug 2310: two readers of commands could share one file of cursors

Status: fixed. Found by a tester of the core, by reading.

`command feed --cursors` took no lock, so two readers could each move the file past results that only the other had been given.

It now takes the lock that `feed` does, unless its output confirms nothing, since it then never moves the cursors.

`mailboxes/feed_of_commands_in_trouble.py shared` failed without the fix.
