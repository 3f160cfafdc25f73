# Bug 252: a leader that was two roots behind went back to an old series

Status: fixed. Found by review of the fix of [bug 212](bug-212-a-cold-copy-from-before-two-rolls-could-not-be-restored.md), and then shown in the simulation.

A server was down while the root was replaced twice. It came back, caught up with a shard's log and became its leader, while every copy of the directory was lost on its way to it.
It took the shard from series 513 back to series 0, until its directory caught up. The step rose, so no old key of a vehicle's came back. But every ticket was ended twice more, and meanwhile the shard was in a series that a fresh rekey had ended, whose secret a thief may have.

A leader believes a later series in its log only if a root has signed it, since a stolen leader could otherwise stop the shard for good. It knows its own root and that root's successor, and could check no other.

The entry that begins a series now carries the directory's rollovers, and the ledger keeps them. A leader follows them from its own root. If they lead to the series it waits for its directory, as one that is a single root behind always did.

**What it costs.** That entry and each shard's checkpoint grow by one signed key for each roll of the root. This changes the formats of log entries, checkpoints and frames.

`a_leader_that_has_missed_rolls_of_the_root_does_not_take_its_shard_back_to_an_old_series`, in `simulation/tests/theft.rs`, failed without the fix. A test in `ledger.rs` has the forged chains. The storms do not roll the root.
