# Bug 1321: an export had a hole within a session

Status: fixed. Found by a tester of clients.

The fix of bug 934 went on past reports that expired between two pages. So the file had a session's first reports and its last, with nothing to say that some between were missing. Release 0.2.0 failed instead.
The export now begins again, up to 20 times, and then advises `--since`. A key in the file's metadata would have been cheaper, but few readers look there. The test is `export_has_a_hole.py`.
