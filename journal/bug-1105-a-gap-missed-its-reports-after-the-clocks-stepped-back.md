# Bug 1105: after the clocks stepped back, a gap covered none of its reports

Status: fixed. Found by a tester of readers' clients.

A gap was dated by its two ends. `Calendar::dates_of` now gives the least and the greatest date over all the steps between them.
The tests are `the_dates_of_some_positions_cover_both_sides_of_a_step_back` and `gap_misses_its_reports_after_clocks_step_back.py`.
