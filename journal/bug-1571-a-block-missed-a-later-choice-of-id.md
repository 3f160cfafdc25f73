# Bug 1571: a block missed a name's later choice of id

Status: fixed. Known from reading, and then shown on real servers.

Two [names with one hash](names-with-one-hash.md) were enrolled offline, so the second took its second choice of id. An admin without that ledger ran `revoke --unregistered` on it. The command exited 0, and the vehicle went on saving reports.

**Cause.** The command, and each shard that reads the list of blocked names, revoked only a name's first choice.

**Fix.** Both revoke all four choices, but for any that is known to be a vehicle's. If an unregistered vehicle has connected at a later choice, only a hash says whose it is. The command then refuses and gives its session id, as it did for a first choice.
A site that returns after a restore also keeps a block on a later choice.

**Cost.** A blocked name takes four sessions under each prefix, where it took one, and the command makes about seven times as many calls. If neither of the pair has connected, the other is blocked too, as it was before. `register` says so.

**Test.** `commands/block_misses_a_later_choice_of_id.py`, with and without `connected`.
