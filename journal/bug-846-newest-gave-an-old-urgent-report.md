# Bug 846: after two urgent reports, `--newest` gave an old one

Status: fixed. Found by a tester of vehicles.

Two urgent reports and then an ordinary one were made out of coverage. The second urgent one took the ordinary one with it, and went last in the packet, so it was taken for the newest.

No report that was made after an urgent one now goes ahead of it, in the library or the Python vehicle. Times are whole seconds, and what follows an urgent report in its second is dated in the next.
That had two faults too. A second urgent report took the next second itself, so what followed it seemed no newer. And a boot set the clock to that next second, so quick reboots ran it fast.

The tests are `the_newest_is_found_after_any_run_of_urgent_and_ordinary_reports` and `test_no_later_report_goes_ahead_of_an_urgent_one`.
