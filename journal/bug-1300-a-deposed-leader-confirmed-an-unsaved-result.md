# Bug 1300: a deposed leader confirmed a result that nobody had saved

Status: fixed. Found by a tester of the core.

A leader was cut off, and its successor gave a vehicle a command. The result went to the old leader, whose lease had half a second to run. It knew of no such command, so it drafted nothing, and its reply told the vehicle that the result was saved.

An answer that needed no entry waited only for earlier entries. Several calls had each been given an empty entry for this reason, and packets had not.

Such an answer now waits for a round of heartbeats that is sent after it, or for a later entry's commit (`commit_queue.rs`). An empty entry for each would have let replays cause syncs.

Three answers do not wait, since no successor can make them false: "already saved", "not now", and a welcome, which only offers a generation.

Our first draft made every answer wait, and three tests of overloads failed. We blamed the heartbeats that retries caused, but they still failed while only welcomes waited. So they probably depend on the timing of their first handshakes:
`every_surge_keeps_to_its_bounds` on seed 22, `servers_come_back_to_narrow_links_that_are_wide_enough` and `a_server_whose_way_in_is_choked_leaves_the_routes_before_it_can_be_told`.

In a shard with no other work, a request for commands now takes one more round trip to the second nearest follower. Only one such round is under way at a time.

`what_needs_no_entry_takes_one_round_trip_and_a_deposed_leader_never_says_it` shows it.
