# Bug 1607: a tracker without a date forgot its newest report at a reset

Status: fixed. Found by a tester of clients.

After the reset, `--newest` gave the last of the backlog, and not the urgent report that had overtaken it.

The clock went on from the last ordinary report, so the urgent report's note seemed to be from the future, and was dropped. To believe every such note would misdate reports, since the clock begins again whenever the outbox is empty at a boot.

The note now counts the reports that were overtaken. While any of those is held, the clock goes on from the urgent report's time.

The test is `a_backlog_still_points_to_the_urgent_report_after_a_reset_of_a_tracker_that_has_no_date`.
