# Bug 2040: a report that outlived a restart was dated up to 3 s late

Status: fixed. Found by a tester of clients, who saw 2.7 s. The promise is 2 s.

`set_date` rounded the clock's start down to a second. That cancels within one boot, but not between two. The start is now kept in milliseconds.

The test is `a_report_is_dated_as_well_after_a_reboot_at_any_part_of_a_second`.
