# Bug 814: `status --wait` said `healthy` while a zone still had a majority

Status: fixed. Found by a tester with the recorder.

Three zones were named in a running group. `status --wait` ended between one move and the next, and the loss of a zone then stopped shards.

The `service` claim counted only moves that had begun. It now also fails for a log of which one zone has a majority, if its region has five servers with at most two in a zone.

The storms had leant on this bug. In seed 54 a third zone of two servers is added, and 23 logs must move there in turn, which takes longer than the minute that `status` had to become `healthy`.
That minute now begins again whenever one of those logs has moved. Every other doubt must still end within the first minute.

`a_group_is_not_healthy_while_a_move_that_would_end_a_zones_majority_awaits_its_turn` shows it.
