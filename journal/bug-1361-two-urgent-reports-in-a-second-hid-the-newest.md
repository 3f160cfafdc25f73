# Bug 1361: two urgent reports in one second hid the newest

Status: fixed. Seen by a tester of clients, in random runs.

Dates are whole seconds, and what follows an urgent report in its second is dated in the next. A second urgent report then had that date too, and so did the reports after it, which therefore pointed to it as newer.

The vehicle now counts the reports that it has taken since its last urgent one. To date each later still would have had no bound. At first the count was only in RAM, so reports of one second could tie after a reboot. It is now in the urgent outbox's note (bug 1302).

The Python vehicle had the like for equal values of `now`.

The tests are `the_newest_is_found_among_urgent_and_ordinary_reports_of_the_same_second`, `the_newest_of_one_second_is_found_after_a_reboot` and `test_a_report_that_is_pushed_at_the_same_time_as_an_urgent_one_is_the_newer`.
