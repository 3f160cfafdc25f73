# Bug 902: a command ran after a cancel that succeeded

Status: fixed. Found by a tester of commands to vehicles.

**How it showed.** A site froze during a rollout. `cancel` exited 0, the site thawed and repeated its `send`, and the van was handed the command.

**Cause.** A cancel of an id that the mailbox did not have left no mark.

**Fix.** On group version 3 it spends the id for the longest life of a command. So a key that was cancelled before it was ever sent is refused for 30 days. Those marks may take a shard 8 MiB over its limit, and beyond that the cancel fails.

**Test.** `commands::a_cancel_binds_a_send_that_is_still_on_its_way` in the simulation.
