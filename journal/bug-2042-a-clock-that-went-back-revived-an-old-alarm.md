# Bug 2042: a clock that went back at a boot made an old urgent report the newest

Status: fixed. Found by a tester of clients.

A clock was 10 s fast at an urgent report, and right after the next boot. A later report then had the earlier date, and pointed to the urgent one.

It is bug 1781 again, for a vehicle with a date. After a boot, every vehicle now goes only by whether a report that was overtaken is left. Dates decide only for a note of release 0.2.0, which has no count.

The test is `a_clock_that_goes_back_at_a_boot_makes_no_old_urgent_report_the_newest`.
