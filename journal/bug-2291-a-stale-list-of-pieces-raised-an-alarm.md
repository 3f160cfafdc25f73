# Bug 2291: a stale list of pieces had `status` call history lost

Status: fixed. Found by storm 8200157 at `90e64ac4`, one of 200 new seeds.

`status` said that shard 4 had lost history, though four of a segment's five pieces were on disk.

| Time | Event |
|---|---|
| 5.0 s | Server 5, a voter, is paused and drained. Servers 6 and 7 become holders, and send their first lists of pieces, which are empty |
| 16.6 s | Both have their pieces, and are cut off. Server 1 loses one piece. It restarts, and later leads |
| 17.8 s | Server 5 wakes. Server 1 then gets both of those first lists |

**Cause.** A trace showed the lists arrive together, each with the number 1. We infer that server 5 passed them on, since nothing else could reach the leader.
A list counts from when it arrives, and a new leader has no later one to compare it with. So for 2.5 s it had heard every holder, and three had nothing.
By reading, a request to give up lost history in that moment, or an earlier unsafe recovery of one of the holders, would have marked the part lost.

**Fix.** A server drops a list that has waited a second or more for it. It already worked out that wait to date reports, and a new list comes each second.
A list that is held up in the network is still believed. To rule that out, a list would have to echo something from the present leader, which needs a new message.

**Test.** `a_list_of_pieces_that_waited_out_a_pause_is_not_passed_on`, which fails without the fix. The seed now passes, but takes another course.
Thirty scripted simulations of the table's events did not raise the alarm on the old code, and we did not find what they lacked.
