# Bug 1781: a tracker with no date pointed to an old urgent report

Status: fixed. Found by a tester of bug 1607's fix.

An urgent report was made 5 s into one boot, and an ordinary one at the start of the next. A third boot first polled after 8 s, and `--newest` then gave the urgent one.
The vehicle took its clock for one that had gone on, since it was past the urgent report's time. Without a date it now goes only by whether any report that was overtaken is left.

The test is `a_later_boots_report_does_not_point_to_an_urgent_one_that_overtook_nothing`.
