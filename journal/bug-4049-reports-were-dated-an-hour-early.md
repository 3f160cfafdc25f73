# Bug 4049: reports were dated an hour early

Status: fixed. Found by a tester of suspected bugs. The first way was among the limits, and the second was a lead of the tester of vehicles, which a tester of clients and connectors found again as bug 4227.

| Way | Cause | Fix |
|---|---|---|
| `set_date` is a boot's first call, and the power then fails | A first date is only remembered, since the urgent outbox may be yet to come. The next boot's steady date then counted the setting as time | The setting is stored at once for the outboxes that are known, and again when an urgent one with reports comes. In memory the date still waits for both |
| `now_ms` begins higher in a later boot | The clock's value at `now` zero was unsigned, so it could not go on from the last stamp, and leapt | That value is signed |

The first costs a second checkpoint in a boot where the urgent outbox has the latest report. After the second, a `now_ms` that happens to run on through a reboot no longer counts the time off, which it did only by accident. `set_steady_date` does that.

The tests are `a_setting_of_the_clock_ages_no_report_though_the_power_fails_straight_after` and `a_now_that_begins_higher_in_a_later_boot_ages_no_report`.
