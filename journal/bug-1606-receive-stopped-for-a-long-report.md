# Bug 1606: `receive --every` stopped for a report that was too long for the path

Status: fixed. Found by a tester of clients.

A line that `send` had left in the outbox made `receive` exit, though commands fit any path. The fix of bug 1360 had taught only `send` to go on. Now `receive` does too.

The test is `a_report_that_is_too_long_for_the_path_does_not_stop_it`.
