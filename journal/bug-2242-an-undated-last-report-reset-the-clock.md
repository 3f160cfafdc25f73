# Bug 2242: one undated report at the back cost a backlog its times

Status: fixed. Found by a tester of vehicles.

A tracker with no date goes on after a boot from its last report's time. If that report had none, or was a hole, the clock began again at 0. The whole backlog was then dated at its arrival, and an alarm was not the newest.

It now goes back to the last report that has a time. If the very last has none, that takes one more pass over the outbox at each boot. The first way of doing it was [bug 2353](bug-2353-each-hole-cost-a-search-at-boot.md).

The test is `a_backlog_keeps_its_times_through_a_reboot_though_its_last_reports_have_none`.
