# Bug 54: history was given up although its objects had been put back

Status: fixed. Found by the review of 7bb62ac.

An operator put two of three missing objects back and ran `unsafe-recover --history` for the third. All three were given up, although queries were
reading two of them.

The leader went by its last sweep, which could be five minutes old, and could be of a store that only the leader saw.

While the command is calling, the leader now has every holder that is up read each damaged object whole (`server/src/shard/history/store_checks.rs`).
An object that any of them reads is cleared. One is given up only if servers in two sites have found it missing or wrong in a store that has the
group's mark. What was found is forgotten ten seconds after the last call. The cost is that the command waits while the store is down, and is refused
while no archive is set.

`history_given_up_though_put_back.py` and `history_gives_up_restored_objects.py` in `testing/reproductions/archive` show it. So does the simulation's
`objects_that_only_the_leader_cannot_find_are_not_given_up`, which fails if only the leader is asked.
