# Bug 140: a group at rest split again for noise

Status: open.

Late splits are fixed. A late move is not.

`five_servers_grow_to_thirty_under_faults_and_come_to_rest_within_two_of_even` failed with "the planner began again" on about one draw in eight.

Splitting stops with some shards just under the bar of 1.75 times a server's share. In sixteen traced runs, most had shards at rest whose measure wandered between 1.60 and 1.75
under a steady load, and in one such a shard crossed the bar long after the faults had ended. Moves had a margin against that, and splits had none, though a split is for ever.

Once every open shard is at rest, the share is now taken to be an eighth higher. Any split or move brings the usual bar back for a window.
The cost is that a shard that heats up in a quiet group splits at 1.97 times a share, unless it causes a move first. A shard that a fault hid until the group rested,
and that then sits at the higher bar, could still split late.

`a_group_at_rest_splits_no_shard_that_is_only_just_hot`, in `directory/tests/layouts/loads.rs`, shows it.

With that fix, 24 of 25 seeds of the growing group stayed at rest. In the other, one replica moved more than 16 s after the last change, so the test can still fail when its run is redrawn.
We did not trace that move. The likely cause is that the bars at which a server stands out in its site, in `is_either_an_outlier`, have no margin at rest. The next step is to give them one.
`known_issue_140_a_group_at_rest_moves_nothing_off_a_server_that_only_just_stands_out` shows that they have none.
