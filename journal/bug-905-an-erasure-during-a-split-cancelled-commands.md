# Bug 905: an erasure during a split cancelled queued commands

Status: fixed. Found by a tester of commands.

Of 198 vans that were erased during a split, 4 had their queued command cancelled.

**Cause.** A closed shard takes its letters for stale copies, and an erasure ends them all to be rid of their payloads. It did so before the child had copied them.

**Fix.** They count as stale only once the directory shows that the child is open. Until then, the erasure of a vehicle with pending commands is in force, but the call waits. So it then needs the control group.

**Test.** `an_erasure_during_a_split_cancels_no_queued_command`.
