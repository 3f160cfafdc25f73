# Bug 4010: after splits, servers took running leaders for silent

Status: fixed. A tester of the core found it, with shards that had split and two servers down.

A server gives up on a leader that has answered nothing for 300 ms since a request. A child asks its parent about lost parts every second, and that call had no reply. So the next request went to another replica, which might be dead. Queries took up to 2.4 s, and inventories were lost, so that `status` said that history could not be read.

A leader now replies to every call that it takes, if only to say that it is there. That also covers a finished transfer, an unfinished compaction, purge or erasure, a call that finds no room, and a question whether a replica may go.
A reply to `Status` must not count as an answer, since any replica gives one. A leader's now ends the wait if nothing else has been asked meanwhile.

The price is one short message for each of those calls. A leader of 0.4.0 stays silent, so this holds once every server is upgraded.

The tests are the simulation's `silence::no_leader_takes_a_running_holder_for_silent_after_splits` and `a_leader_that_answers_status_is_not_given_up_on`.

This fix shifted the events of `flow::a_backlog_is_no_slower_because_some_syncs_are_quick`, which then failed. It held one run on syncs that vary, of 7 s, to one on steady syncs, of 5.25 s, where the eight steady runs take from 5.25 to 13.75 s. The means were 5.3 s and 8.4 s, and two other sets of seeds passed.
That first run is now held to the steady mean, which is looser for this draw. In return the slowest of all eight is held to the slowest steady one, where seven had had no bound of their own. Without its fix, bug 731 took 53 s on average.
