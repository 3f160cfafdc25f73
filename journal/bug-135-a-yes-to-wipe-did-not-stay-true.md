# Bug 135: a restart or a removal made a yes from `safe-to wipe` untrue

Status: fixed.

Both were found by reading the fix of bug 7. Any restart ended a reservation, so a server that crashed, or left service for a moment, between its yes and its wipe let another be told yes too.
And `remove` neither took nor changed a reservation, so two removals and a wipe that were judged at the same moment could take three of a log's disks.

A reservation for a wipe now ends early only when its server has started with no replicas. The layout refuses a removal if two of a log's other holders are removed or reserved for a wipe,
and likewise a reservation that removals have overtaken. The cost is that a yes to wipe which is used only for a restart holds others up until it runs out or is cancelled.

A removal needs no quorum, so one that is made across a partition is still not held back. `credential revoke` counts reserved servers as gone but reserves none. It costs no disk.

The tests are `a_reservation_for_a_wipe_outlasts_a_restart_on_the_same_disk` in `directory/src/reservations.rs`, and
`a_removal_and_a_yes_to_wipe_cannot_overtake_each_other_to_a_logs_third_disk` in `directory/tests/layouts`.
