# Bug 67: a failed sync during a wipe ended the process

Status: fixed. Found by the review of 7bb62ac.

One failed sync during a wipe of the log aborted the server, where it should have left service and come back.

`raft-engine` panics on any error while it rewrites entries for a wipe, and when it cannot sync its folder at a rotation. The wipe caught that, but release builds aborted on every panic.

Release builds now unwind. `wrenfield` installs a hook that aborts on any panic but one within a write, a purge or a wipe of the engine, which is a failed disk like any other.
So a broken invariant still stops the server, and now does in a development build too. We have not measured what unwinding costs in speed.

The test is `archive/wipe_panics_on_a_failing_disk.py`. Both kinds of build now take the same path, and `wrenfield` does not compile with a profile that aborts.
