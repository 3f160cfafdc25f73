# Bug 341: clocks that are set back end a lost span early

Status: open. Found by review of the fix of [bug 330](bug-330-a-later-slow-clock-shortens-a-lost-span.md).

A restore from the archive is run with a slow clock, which its store shares. The new servers start with right clocks, so the span that is refused runs on to their start. Most of their clocks are later set back to a date between the restore's and that start.
The span then ends at that date for good. A read by date of a lost report after it is answered with nothing, and no error.

Such a step is also what mending a start with fast clocks looks like, and there the span must shrink, or new reports would be refused up to the fast date. The log has the same entries in both cases.

Bug 330 narrowed the steps that count to those into this stretch. We tried no further change. Letting a later step forward restore the span would help only once the clocks were mended, and would need the first end to be saved in checkpoints.

`known_issue_341_clocks_that_are_wrongly_set_back_leave_the_overrun_whole` shows that the span stays short. [A later check](../testing/audit/promises.md#at-7e549f72) showed the short answer with real processes, in two runs of two.
