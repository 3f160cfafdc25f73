# Bug 307: replicas were moved onto servers that `safe-to` had reserved

Status: fixed. Found by a tester of the servers.

Three servers that shared no log were each told yes by `safe-to wipe`. Two others were then drained, which put two shards on all three. After the wipes those shards needed an unsafe recovery.

A yes was judged by the voters of that moment, and nothing kept it true when they changed. Four things do now.

- The planner puts no replica on a reserved server, whether it is repairing, balancing or splitting.
- `safe-to` judges a log that is moving by its target, as well as by its present voters.
- A new target that has a reserved server in it raises the reservations' revision, so that a yes which was judged before it is judged again.
- A wipe is not reserved if three of the request's own servers are in the target of one move.

The cost is that a drain or a replacement with nowhere else to go waits until the reservation ends, which is five minutes by default.

The three tests in the directory's `layouts/reservations.rs` fail without the fix, as does `servers_that_a_move_is_about_to_bring_together_are_not_called_safe_to_go` in the simulation's `splits/status.rs`.
