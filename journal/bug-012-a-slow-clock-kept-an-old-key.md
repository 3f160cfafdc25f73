# Bug 12: a leader whose clock ran slow kept an old key too long

Status: fixed. Found by the review of 7bb62ac.

A leader's monotonic clock ran at 55% of its pace, and it saved a report under the old key 11 s after `rekey` had returned.

The grace of 7 s was counted on that leader's own clock. It is now counted in group time, which every frame moves up to the fastest clock in touch.

Half of the storms now have one slow clock in each spell. That showed a second fault, in 11 of the first 64 seeds: such a leader dated reports up to 1.5 s early, since the date also ran on its own clock between
check-ins. The date now catches up along with group time, as far as the server's wall clock agrees.

`a_leader_whose_clock_runs_slow_still_ends_an_old_key_in_time` in `simulation/tests/clocks.rs` and `testing/reproductions/saved/one_slow_clock_outlives_a_rekey.py` show it.
