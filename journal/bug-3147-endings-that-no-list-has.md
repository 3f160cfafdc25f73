# Bug 3147: a recovery undoes endings that no list has

Status: fixed. It is what was left of [bug 3009](one-list-of-endings.md).

A call of the API, a workshop, or a command in a group that is not finalised adds nothing to the operator's list until someone runs `wrenfield confirm`. With no archive, only the shard's log has that ending. An unsafe recovery from servers that missed it undoes it, and so does a restore from earlier disks.

The survivors have no trace of it, so no recovery can name the vehicles.

| Option | Outcome |
|---|---|
| The recovery's question warns of it | It does, but the caller had been told that its change was done |
| The recovery refuses without a new flag | Every script would gain the flag, and the operator knows no more than the survivors do |
| **With no store, a change succeeds only once every voter has it** | Chosen |

We had turned that down, since it would stop every revocation while one server is down. It stops none: the change is in force at once, and only its success waits, just as it does for a store. The answer is the one that callers already know, 503 `NotBackedUp`, and names the server.
An admin's command writes the list instead, and waits for no voter. A new kind of delay would have been clearer, but the command line of 0.3.0 could not have read it.

So whatever has succeeded is in a backup, in the list, or on every voter, and an unsafe recovery has it.

**What is left is a limit.** A group that is not finalised has no list, so its admins would have no way round a server that is down, and it behaves as 0.3.0 did. A restore from earlier disks lacks whatever came after them, and with no backup it refuses until it is given `--revoked`. Both questions say so.

**Tests.** `histories/endings_that_a_recovery_cannot_take.py unlisted`, also with `said`, and `with_no_store_a_change_is_confirmed_only_once_every_voter_has_it` in the simulation.
