# Bug 368: a revocation succeeded before it was safe

Status: fixed, from group version 2. Found by a review.

`revoke`, `erase` and `enroll --replace` succeeded as soon as the log had committed them. While the store took no writes, a return to snapshots would undo them without a trace.

They still act at once. They now succeed only when the store has both a footprint and a backup from after the change: the first stops the snapshots, and the second lets `restore` repeat it (`server/src/shard/confirmation.rs`).
Each ancestor of the shard must have a backup that shows it closed, since the snapshots may be from before a split.

| Option | Why not |
|---|---|
| Write to the store first, and then act | A store that is down would keep a stolen vehicle in service |
| Wait until the backup is current | That never comes while other sessions are being changed, as in a fleet's registration. So a leader numbers its requests for a backup, and each session waits for its own |
| Succeed with a warning | A script would go on as if the change were safe |

Our first version numbered only the requests that operators caused, while replicas also counted the archiver's. After a slow purge, a backup from before a change could then have confirmed it. We found that by reading.

The cost is that one caller who changes vehicles one by one waits for a backup each time, and a shard rests for at least 500 ms between those. Calls in parallel share backups.

The tests are the simulation's `confirmations.rs`, and `revocation_succeeds_before_it_is_safe.py`.
