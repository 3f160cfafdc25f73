# Bug 4087: a log that `status` named as forked was deleted within seconds

Status: fixed. Found by a tester who checked a record of clients' requests against the promises.

Former voters were started on snapshots from before they were drained, and acknowledged 250 reports. Once the rightful voters were back, `status` named the three as forked. They then asked the rightful leader whether it needed them, and deleted the only copies.

**Fix.** A replica that has forked is not discarded on the leader's word, since the leader knows nothing of what the fork saved. It goes once the directory's retention has expired its last report. `erase --now` names its server and fails, as for any former holder that still has the shard.
`status` had the same mistake: it advised starting the server on an empty disk. It now says to move the directory aside.

**What it costs.** The group is `degraded` until the operator has done that. Without `--now`, erased reports stay in the fork for as long.

**What is left.** A fork shows only once it is longer than the rightful log was at its last move, or has a later term. A shorter one looks like a replica that is behind, is never named, and is deleted. [The limits](../docs/limits.md) call those reports lost.

**Test.** `histories/forked_log_is_named_and_then_deleted.py`.
