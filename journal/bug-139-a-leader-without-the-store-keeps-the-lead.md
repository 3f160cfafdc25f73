# Bug 139: a leader that alone cannot reach the store holds up its shard

Status: fixed. Found by review of earlier fixes.

After a blackout, the store refused one server's credentials. The shards that it led acknowledged nothing, though their other voters could reach the store.

The fixes of [bug 40](bug-040-a-failed-request-passed-the-guard.md) and [bug 51](bug-051-an-unsafe-recovery-undid-an-erasure.md) make a leader wait for the store, and nothing made it hand over meanwhile.

A leader that has waited for 5 s now asks its voters to try the same request (`server/src/shard/stand_in.rs`). It hands over to one that succeeds, if it is still waiting 3 s later. So the lead does not move while the store is down for all, and `status` keeps the reason. The new leader makes the check itself.

It costs two new messages, and one request to the store from each voter every 2 s for as long as a leader waits.

`after_a_blackout_a_leader_that_alone_cannot_reach_the_store_hands_over` in the simulation shows it. The wait after an unsafe recovery takes the same path, but no test makes a leader hand over there.
