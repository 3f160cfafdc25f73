# Bug 925: a second alarm took the first out of the table's `gaps`

Status: fixed. Found by a tester of readers.

A second alarm replaced the first one's `heard_by`, from which the gap is dated. The leader now writes the earlier one into the second alarm, which changes no format.
It does not if a declared loss lies between them, since `status` would then take that loss to explain the new alarm. That loss has a row of its own, which covers the first alarm's reports only if it was what took them.
So from group version 3 an alarm has a field for each of the two times.
The tests are `second_alarm_takes_the_first_out_of_gaps.py` and `a_gap_covers_alarms_on_both_sides_of_a_restore_which_explains_only_the_first`.
