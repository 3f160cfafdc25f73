# Bug 377: a former holder's log outlasted a purge

Status: fixed.

A purge waits only for a shard's holders. A server that the shard had left wiped its log ten minutes later, or on its return, or never if it had been removed. `erase --now` exited 0 meanwhile, with a warning at most.
Three tests in `processes/erasure.rs` showed it, for a server that was up, down and removed.

The rule now is that `erase --now` succeeds only once every place that may have had the reports is known to be rid of them. A member says so itself, after wiping its log on request.
For a removed server, and for [a store that was left](bug-378-a-store-that-was-left-outlasted-a-purge.md), an operator says so with `declare-wiped`.

| Option | Outcome |
|---|---|
| List former holders in the directory until each confirms | Not built. It would name fewer servers, but would be blind on group version 1, and after a recovery has rebuilt the layout. It also misses a server that confirms and then returns on an old disk |
| Keep the shard's purge open until then | Not built. A dead server would make `erase --now` wait for ever, and the shard's log would need a new format |
| Ask a server whether it has a `wipe-due` file | Not built. A full disk may fail to write that file |
| **Ask every server of the region, if the shard has ever moved** | Chosen. It stores nothing, and works on either group version. A server counts as clean only if this process has wiped its log, and no shard has left since |

It has two costs. A server that is down fails the command even if it never had that shard. And the first such command after a server starts makes it wipe its log once. What that does to the wait for an ack was not measured.

Three orders matter.

- A server lists a shard as on its disk until the discard is synced. Its folder may go before the log hears of it.
- The log notes the move before it reports that sync.
- The purge is confirmed again after every server is seen to know the placement. The recorder had caught a shard moving back to a former holder just as its purge ended, so that the bytes outlasted the command by 1.6 s.
