# Bug 4041: fast clocks undid a cancel, and destroyed results

Status: fixed. A tester who recorded clients under faults found it.

Servers booted ten days fast, and were put right 10 s later. Every ended command had been forgotten with its result, and a repeat queued a command whose cancel had succeeded. With no blackout, 8 s of clocks that were 31 days fast lifted a cancel's bar.

**The cause.** Letters were aged by group time, which leaps in a blackout, and marks lapsed by the date. The 30 days of doubt after a restore had the same mistake, and so did the ending of pending commands as `expired`.

**The fix** is [one test of age](nothing-rests-on-a-date-alone.md), which also gives its costs.

**Tests.** `commands_and_clocks.rs` in the simulation, `mailboxes/cancelled_command_runs_after_a_blackout_with_fast_clocks.py` and `mailboxes/fast_clocks_lift_a_cancels_bar.py`.
Two older simulated tests let time pass by a blackout with fast clocks, which now ages nothing. They move the monotonic clocks too.
