# Bug 3147: a recovery undoes endings that no list has

Status: open, but no longer silent. It is what is left of [bug 3009](one-list-of-endings.md).

A call of the API, a workshop, or a command in a group that is not finalised adds nothing to the operator's list until someone runs `wrenfield confirm`. With no archive, only the shard's log has that ending. An unsafe recovery from servers that missed it undoes it, and so does a restore from earlier disks.

**No fix has been built.** The survivors have no trace of it, so nothing can name the vehicles. To answer such a call only once all five replicas have it would stop every revocation while one server is down.

**What was done.** `unsafe-recover` said to repeat recent commands, but only after its order, and not that the list may lack some. Its question now says both, before anything is changed. It does so with an archive too, since a backup can be behind.
`restore` needed no change. Its question says that the new group would lack any later ending, and with no backup it refuses until it is given `--revoked`.

**Tests.** `histories/endings_that_a_recovery_cannot_take.py unlisted said` holds. With `unlisted` alone it is expected to fail.
