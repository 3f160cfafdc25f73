# Bug 33: a child's move never settled after two overlapping `recover`s

Status: fixed. Found by the review of 7bb62ac.

The second `recover` left the child out, and its parent had it listed again at revision 0. Its replicas had seen a later revision, and ignored the move.

A child that is listed again now begins at the first revision of the present series.

`a_second_recover_may_overlap_the_replacement_that_the_first_began` shows it, with seeds 7, 9 and 10 added.
