# Bug 1001: a clock that was set forward misdated the reports that waited

Status: fixed, for a step between two dates by [one design](made-ms-is-a-bound.md), and for one while the vehicle is off by [another](time-off-is-vouched-for.md). The rest of this entry is from before both.

The Rust client dated reports by the wall clock, since that runs through sleeps and restarts. When NTP set it forward, every report in the outbox became that much older.

It now reads the wall clock once in each boot of the machine, and counts by the uptime from there. A file `clock` in the outbox's folder carries that between runs. A setting that no run sees before the next boot
still looks like time off. A virtual machine's pause may not be counted, which dates reports late.

Firmware had the like when its first date came after some pushes, as from a late GNSS fix. The library now remembers that jump until the next boot, and leaves it out of those reports' ages. It cannot tell a later jump from a sleep.

Neither remainder can be fixed by the library. A clock that is set an hour forward while nothing reads it gives the very readings of an hour more spent off, or asleep, and those must count. The file is now synced, so a power cut does not take it.

The tests are `it_counts_sleeps_and_time_off_but_not_a_setting_of_the_wall_clock` and `a_date_that_comes_late_in_a_boot_does_not_age_the_reports_before_it`.

What remains has `known_issue_1001_a_step_of_the_clock_between_two_dates_ages_no_report`, which is expected to fail.
