# Bug 112: what a failed push left behind was pending for ever

Status: fixed. Found by the test of random lives.

**How it showed.** In one of 66,000 random lives of a tracker, the outbox held one report and the vehicle had no deadline. A loop that waits for an empty outbox would not end.

**The cause.** A push that fails may leave a hole, or the report after all. The vehicle asked for a handshake only after a push that succeeded.

**The fix.** It asks whenever the outbox holds anything.

**The test.** `what_a_failed_push_leaves_behind_is_dealt_with_though_no_other_follows`, in `vehicle/tests/flash/delivery.rs`.
