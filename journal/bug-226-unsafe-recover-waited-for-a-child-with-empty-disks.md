# Bug 226: `unsafe-recover` waited for ever for a child that had only empty disks left

Status: fixed.

Found by review of the fix of [bug 206](bug-206-unsafe-recover-waited-for-empty-disks.md).

Three of a child's voters were lost, and the other two started on empty disks. Its parent had a quorum, and repaired its own replica on those. The unsafe recovery did not give the child up, and never ended.

That fix spared a child if one of its holders had a replica of an ancestor, in case that made a replica of the child. It never does. A child's log begins once, while the child is pending, and only its own leader takes sessions from the parent.

The exception is gone, so such a child is given up like any other shard.

`a_child_with_only_empty_disks_left_is_given_up_though_they_have_its_parent_again` shows it in the simulation.
