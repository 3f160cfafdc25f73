# Bug 267: an unreadable object kept the table on a lost history

Status: fixed. Found by a tester of the fix of bug 237.

After `restore --in-place`, every read of one new object failed with an I/O error. The keeper warned, and the table went on giving the lost history's reports.

The keeper takes such an error for an outage, and commits nothing, so that the table is never short for a passing reason.

Now it waits so only while the table has nothing of a lost history. Otherwise it leaves the object out, commits the rest, warns, and tries it again each round.
The cost is that an outage in the first round after a restore can leave objects out until a later round.

The same tester saw a keeper warn for ever about a former group whose folder had been deleted, as the guide asks. It now forgets a group that the store no longer lists. That has no test.

`unreadable_object_keeps_the_table_on_a_lost_history.py` was broken without the fix, and holds with it.
