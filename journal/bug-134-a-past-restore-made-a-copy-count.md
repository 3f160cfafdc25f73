# Bug 134: a restore that had long ended made a known copy count

Status: fixed. Found by review of earlier fixes.

A server started on a copy that was taken before a `restore --in-place`. Two others started empty. Their shard elected a leader, though only those three had saved its latest report.

The fix of bug 8 took any restoration that the copy had not heard of as leave to go on from it, however much had been acknowledged since.

Only a restoration that still has the group shut now does that. A server that was away for the whole of a restore counts as empty until it has caught up.
While the group is shut, every copy counts, whatever its age: that is the loss which the operator has accepted.

The test is `nor_is_one_that_was_taken_before_a_restore_which_has_since_ended` in `simulation/tests/restarts.rs`.
