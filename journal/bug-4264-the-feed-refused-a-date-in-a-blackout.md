# Bug 4264: the feed refused a date in a blackout, long after a spell of fast clocks

Status: fixed. A tester of [bug 4046's fix](bug-4046-the-feed-skipped-kept-reports-after-slow-clocks.md) found it. That fix had caused it, and no release has it.

A date that the clocks never showed was placed where they first passed it, which was their expired leap. It is now placed in the last blackout that had it, or else at their last leap over it.

**Test.** `a_date_in_a_kept_blackout_or_leap_is_not_refused_for_fast_clocks_that_have_expired`.
