# Bug 807: `safe-to stop` said yes, and the stop ended all acks

Status: fixed. Found by a tester of the core.

Two disks had been `low`, and now had 4 to 4.5 reserves free. Shards hold a disk to be low until it has 4.5. `safe-to` and `status` worked the level out again from the free space, and so took 4 for enough.

A server's status now gives no more free space than its held level allows. So `safe-to`, `status` and the planner all arrive at the level by which shards go.
A field for the level would have needed a new group version. The figure already allowed for flushes to come, and `status` still prints the measured one.

`it_is_not_safe_to_stop_a_server_beside_two_disks_that_shards_still_hold_to_be_low` shows it.
