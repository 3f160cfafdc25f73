# Bug 1765: one sender read the result of another's lost command

Status: fixed in part. Found by a tester of the fixes.

The fix of bug 1442 showed a result that had no sender to any sender who gave its id, which is a hash of a name and a key. Now only admins and readers see it.

A sender who sends a command under that id before the result comes still gets it. That, and the tests, are as for bug 1762.
