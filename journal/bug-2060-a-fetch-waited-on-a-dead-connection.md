# Bug 2060: a fetch of a checkpoint waited on a dead connection

Status: fixed. Found by storms 7100321 and 7100387, at c0e8f559. It has not been shown on real processes.

Two voters lost power, and later went back to their former machines, beside full disks. Their shard then needed every voter, and a vehicle still had no ack 15 s after the last fault. Nothing was lost.

## Cause

A voter that was behind asked for a checkpoint on a connection that it had kept from before its peer's restart. That connection was silent for the whole stall timeout of 10 s, and the next peer's could then cost as much again. Each of the last six timeouts in both storms was on a kept connection.

A real machine that has booted again would reset such a connection, which the simulation does not do. One that is still off is just as silent.

## Fix

A fetch drops the idle connections to its peer, and dials. That reaches the process that runs now, or fails in 2 s. It costs a TLS handshake for each peer that a fetch asks, and another for any copy whose connection was dropped. A peer that loses power amid a fetch still costs 10 s.

Both storms passed at c0e8f559 with the fix switched on only for their last spell, so that all earlier events stayed the same.

The test is `a_fetch_does_not_wait_on_a_connection_that_a_power_cut_has_left_silent`.
