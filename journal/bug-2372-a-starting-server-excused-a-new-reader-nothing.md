# Bug 2372: a new reader of commands at a starting server was told that it had missed results

Status: fixed. Found by a tester of the fix of bug 2200, which caused it. It was never released.

**How it showed.** `command feed` began with no cursors at a server that had just rebooted. That run and every later one failed with "some results were forgotten", and gave none of the 32 that were kept.

**Cause.** A server can name the roots before it knows the group's time. Its page then had no `now`, so the reader saved cursors that excused nothing. The tester saw that last for up to 0.3 s after a reboot, and for as long as the server's round trips were over 500 ms.

**Fix.** Such a server answers 503, and the reader tries again or asks another. The reader could not simply wait for a `now`, since 0.2.0's servers give none.

**Cost.** A reader that has cursors asks for the roots too, so it also cannot use that server meanwhile.

**Test.** `mailboxes/first_reading_at_a_starting_server.py` fails without the fix.
