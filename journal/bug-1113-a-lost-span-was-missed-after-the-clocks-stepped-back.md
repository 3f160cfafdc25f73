# Bug 1113: reads of lost dates were empty, if the clocks were put right before an unsafe recovery

Status: fixed, unless the step itself is lost. Found by a tester of readers' clients.

As in bug 1105, the span was dated by its two ends. It now covers every date between them, so it may also refuse some dates that come again after the recovery.
A child that was split off by an earlier release keeps the dates that it was handed. The tests are `the_dates_of_some_positions_cover_both_sides_of_a_step_back` and `lost_span_is_missed_after_clocks_step_back.py`.

The span covers only the dates that the survivors' logs know of. If the clocks go wrong after their last entry, and are put right before the recovery, reads of the lost reports' dates still succeed with nothing.
The test's first form met this by accident: it killed the survivors once one server had the new date, and an idle shard logs a step only with its next entry. It now waits for that entry, and its `unseen` case is open.
Logging a step at once would only narrow the window, since the survivors may be down already. A fix needs a record of steps outside the shard, which is a new format, and has not been tried.
