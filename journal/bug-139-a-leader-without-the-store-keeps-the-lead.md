# Bug 139: a leader that alone cannot reach the store holds up its shard

Status: open.

After a blackout, the store refuses one server's credentials. The shards that it leads acknowledge nothing, though their other voters could reach the store. `status` names the server, and stopping it lets another lead.

The fixes of [bug 40](bug-040-a-failed-request-passed-the-guard.md) and [bug 51](bug-051-an-unsafe-recovery-undid-an-erasure.md) make a leader wait for the store, and nothing makes it hand over meanwhile.

No fix has been built. The leader should hand over to a voter that has reached the store. Handing over blindly would move every shard again and again while the store is down for all, and `status` would lose the reason at each move.

`known_issue_139_after_a_blackout_a_leader_that_alone_cannot_reach_the_store_hands_over` in the simulation shows it, and is expected to fail.
