# Bug 1402: before finalising, a full voter refused entries that would have fitted

Status: fixed. Found by a tester of new fixes. No release had it.

Two servers rebooted beside a full one, in a group that could not yet use pledges. The full one had to catch up, and would not.

The cause, the fix and the test are those of [bug 1400](bug-1400-a-full-voter-refused-what-would-have-fitted.md).
