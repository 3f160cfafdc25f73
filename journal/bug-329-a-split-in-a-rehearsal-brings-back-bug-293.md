# Bug 329: a split in a rehearsal brought back bug 293

Status: fixed. Found by a tester of the fix of bug 293.

A van sent 5 reports to a rehearsal in place, its shard split, and it was erased there. As in [bug 293](bug-293-a-rehearsed-erasure-took-a-namesakes-reports.md), a later restore then erased the first 5 reports of the real group's van of that name.

A child took its own start for the time at which the group went on from the cold copy. So all that its parent had saved in the rehearsal seemed to have come with the copy.

A child now inherits that time from its parent, unless the parent closed before the copy was taken. No format changes.

`rehearsed_erasure_takes_a_namesakes_reports.py split` shows it.
