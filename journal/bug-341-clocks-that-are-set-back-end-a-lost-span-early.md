# Bug 341: clocks that are set back end a lost span early

Status: fixed, from group version 2. Found by review of the fix of [bug 330](bug-330-a-later-slow-clock-shortens-a-lost-span.md).

A restore from the archive is run with a slow clock, which its store shares. The new servers start with right clocks, so the span that is refused runs on to their start. Most of their clocks are later set back to a date between the restore's and that start.
The span then ends at that date for good. A read by date of a lost report after it is answered with nothing, and no error.

Such a step is also what mending a start with fast clocks looks like, and there the span must shrink, or new reports would be refused up to the fast date. The log has the same entries in both cases.

Bug 330 narrowed the steps that count to those into this stretch. Now none counts: [a lost span never shrinks](lost-spans.md). A start with fast clocks costs refusals, which `query --skip-lost` gets past.

The tests are `no_step_of_the_clocks_shortens_a_span_once_every_replica_knows_that_rule` and `restore_shares_a_slow_clock_with_its_store.py set-back`. [A later check](checks-of-the-promises.md#at-7e549f72) showed the short answer with real processes, in two runs of two.
