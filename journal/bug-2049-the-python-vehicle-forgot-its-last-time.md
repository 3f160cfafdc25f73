# Bug 2049: the Python vehicle forgot its last report's time at a restart

Status: fixed. Found by a tester of bug 1361's fix.

With a clock of whole seconds, a report that was pushed after a restart, in an urgent one's second, pointed back to that as newer. The vehicle now goes on from the latest time in what was stored.

The test is `test_so_it_is_after_a_restart`.
