# Bug 925: a second alarm took the first out of the table's `gaps`

Status: fixed, unless a restore or an unsafe recovery lies between the alarms. Found by a tester of readers.

A second alarm replaced the first one's `heard_by`, from which the gap is dated. The leader now writes the earlier one into the second alarm, which changes no format.
It does not if a declared loss lies between them, since `status` would then take that loss to explain the new alarm. That loss has a row of its own, which covers the first alarm's reports only if it was what took them.
A field for each of the two times also passed the test, and would close that case, but it needs a new group version. The test is `second_alarm_takes_the_first_out_of_gaps.py`.
The open case is `known_issue_925_a_gap_covers_alarms_on_both_sides_of_a_restore`.
