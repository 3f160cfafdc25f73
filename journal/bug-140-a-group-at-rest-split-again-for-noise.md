# Bug 140: a group at rest split again for noise

Status: fixed. Found by the simulation.

`five_servers_grow_to_thirty_under_faults_and_come_to_rest_within_two_of_even` failed with "the planner began again" on about one draw in eight.

Splitting stops with some shards just under the bar of 1.75 times a server's share. In sixteen traced runs, most had shards at rest whose measure wandered between 1.60 and 1.75
under a steady load, and in one such a shard crossed the bar long after the faults had ended. Moves had a margin against that, and splits had none, though a split is for ever.

Once every open shard is at rest, the share is now taken to be an eighth higher. Any split or move brings the usual bar back for a window.
The cost is that a shard that heats up in a quiet group splits at 1.97 times a share, unless it causes a move first. A shard that a fault hid until the group rested,
and that then sits at the higher bar, could still split late.

`a_group_at_rest_splits_no_shard_that_is_only_just_hot`, in `directory/tests/layouts/loads.rs`, shows it.

With that fix, 2 seeds of 37 still moved a replica, 20 and 22 s after the last change. In both, the gap between two servers had long been wide enough, and the move waited only for the busier
to stand out in its site. The one that we followed rose from 1.15 to 1.26 times its site's mean, as the disturbed samples left the window, and the other reached 1.27. The bar was 1.25, with no margin at rest.

Between two servers at rest, both bars of `is_either_an_outlier` are now an eighth further off. The cost is that such a server may keep up to 1.41 times its site's mean.
`a_group_at_rest_moves_nothing_off_a_server_that_only_just_stands_out` shows it, and failed without the margin.
