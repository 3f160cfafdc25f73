# Bug 1002: a narrow path dropped the times of a backlog

Status: fixed. Found by a tester of clients.

The vehicle halves its packets on a narrow path, so its limit is often far below what the path carries. A report near or over that limit went alone and without its age, though the path had room.
It also went without the pointer to a newer urgent report, so `--newest` was wrong (bug 1040, found by reading).

The Python vehicle had the opposite fault: it never dropped an age, so a report of 218 bytes never crossed a path of 256 (bug 1005).

Both now drop these only for a report within a few bytes of a length that is known not to pass. Such a report first waits for two tests of the path.
At first the library could give up on a report that it had tried only with its age, which the test of `send` on a narrow path showed. Its last try is now always without.

The tests are `a_backlog_keeps_its_times_and_leads_to_the_newest_on_a_path_that_has_room_for_that` and `test_a_report_that_only_just_fits_a_narrow_path_goes_without_its_time`.
