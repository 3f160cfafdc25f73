# Bug 2351: an alarm with no count was taken for newer than the reports after it

Status: fixed for a power cut, by [a later design](unknown-is-not-gone.md): each note says how many urgent reports it counts. Beside an alarm that 0.2.0 stored, the order is unknown, which is a limit.

An alarm waited, ten plain pushes followed, and the tracker rebooted. `--newest` gave the alarm. Either 0.2.0 had stored it, or a power cut had come between the alarm and its note.

With no note to count the newer reports, a boot guessed that there were none. Bug 2241's fix then trusted that guess for reports with no time.

Such a boot now counts as newer all that follows the last report that is dated no later than the alarm. The count is then stored like any other, so no format changes. To mark the count as a guess would have needed a place in each of three notes.

The tests are `undated_reports_that_follow_a_power_cut_in_an_urgent_push_are_newer` and `beside_an_urgent_report_from_before_an_upgrade_only_a_date_shows_a_report_to_be_older`.

## What is left

Undated reports that came just *before* such an alarm now count as newer too, as they do in 0.2.0. The flash is the same in both orders, so one must be wrong. This way is wrong only as releases already were.

For 0.2.0's alarms no fix is possible. For a power cut, the count could be stored before the alarm. That was not built: it puts a write ahead of the alarm's own, and the note would describe a report that may never come.

The test is `known_issue_2351_those_that_came_before_it_are_not`, which is expected to fail.
