# Bug 2241: a report with no time was taken for newer than the alarm after it

Status: fixed, but for [an alarm that has no count](bug-2351-an-uncounted-alarm-was-taken-for-the-newest.md). Found by a tester of vehicles.

A power cut in a report's date left the report whole and undated. An urgent report then overtook it, and `--newest` gave the cut one. Bug 1577's fix had opened that way to it, but a plain `push` always did the same.

Only dated reports got a pointer, though the vehicle counts which reports came before the last urgent one. An undated report now goes by that count. So it also no longer goes ahead of an urgent one that it followed.

Such a backlog's packets now carry the pointer's 6 bytes. An undated report is still dated at its arrival.

The test is `the_newest_is_found_among_urgent_reports_and_those_that_have_no_time`.
