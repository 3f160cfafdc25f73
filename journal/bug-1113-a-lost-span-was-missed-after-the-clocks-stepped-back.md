# Bug 1113: reads of lost dates were empty, if the clocks were put right before an unsafe recovery

Status: fixed. Found by a tester of readers' clients.

As in bug 1105, the span was dated by its two ends. It now covers every date between them, so it may also refuse some dates that come again after the recovery.
A child that was split off by an earlier release keeps the dates that it was handed. The tests are `the_dates_of_some_positions_cover_both_sides_of_a_step_back` and `lost_span_is_missed_after_clocks_step_back.py`.
