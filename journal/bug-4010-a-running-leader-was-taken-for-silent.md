# Bug 4010: after splits, servers took running leaders for silent

Status: fixed. A tester of the core found it, with shards that had split and two servers down.

A server gives up on a leader that has answered nothing for 300 ms since a request. A child asks its parent about lost parts every second, and that call had no reply. So the next request went to another replica, which might be dead. Queries took up to 2.4 s, and inventories were lost, so that `status` said that history could not be read.

A leader now replies to every call that it takes, if only to say that it is there. That also covers a finished transfer, an unfinished compaction, purge or erasure, a call that finds no room, and a question whether a replica may go.
A reply to `Status` must not count as an answer, since any replica gives one. That case is still open, as [bug 4400](bug-4400-a-call-for-status-has-a-leader-taken-for-silent.md).

The price is one short message for each of those calls. A leader of 0.4.0 stays silent, so this holds once every server is upgraded.

The test is the simulation's `silence::no_leader_takes_a_running_holder_for_silent_after_splits`.
