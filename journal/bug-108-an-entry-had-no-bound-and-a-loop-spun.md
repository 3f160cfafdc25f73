# Bug 108: an entry had no bound, and a loop spun

Status: fixed. Found by the review of 7bb62ac.

Both were found by reading, and then shown in simulation.

Calls to register vehicles were all drafted into one entry, however many came in a batch interval. 150 of them made a frame of 8 MB. Now a full entry is proposed at once, as for reports.
A leader that has no room for reports leaves such a call for its caller to repeat. `registrations_that_come_all_at_once_make_no_huge_entry`, in `simulation/tests/stalls.rs`, shows it.

A scan for vehicles' latest reports that ended after its leader was deposed went back into a queue that only a leader serves. The loop then took a turn whenever it could: 500 in a simulated second, against 77.
A deposed leader now forgets the reads that are at its disk. `a_scan_that_ends_after_its_leader_is_deposed_leaves_the_loop_at_rest`, in `simulation/tests/vehicles/latest.rs`, shows it.
