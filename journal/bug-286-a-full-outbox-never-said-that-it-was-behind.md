# Bug 286: a vehicle with a full outbox never said that it was falling behind

Status: fixed. Found by review of the fix of [bug 107](bug-107-three-overloads-outlast-their-causes.md).

A vehicle said so only if its backlog had grown, and a full outbox cannot grow. So once an overload had filled the outboxes, their backlogs no longer counted towards the shard's load, which could keep it from splitting.
In the test, none of 400 reports was so marked.

It now says so too if its outbox has refused a report in both of the last two seconds that had an ack. Any time out of coverage is only one of those, so an outbox that filled there is still just a backlog.

The cost is 2 bytes of state. An application that keeps its outbox full from a backlog of its own now counts as load, since the library cannot tell it from one that makes reports that fast.

`a_vehicle_says_that_it_is_falling_behind_while_its_outbox_keeps_refusing_reports`, in `vehicle/tests/protocol/overload.rs`, failed without the fix. The simulation's outboxes are never full, so no test follows this as far as a split.
