# Bug 1921: a batch of `send`'s lines spanned two seconds

Status: fixed. Found by CI. The fix of [bug 2040](bug-2040-a-restart-cost-a-report-a-third-second.md) caused it.

That fix moved where a vehicle's seconds begin, but `Client::dates_alike` still counted them from the client's start. So a line could share the date of one from the next second, as in bug 1602. The client now asks its vehicle.

The test is `no_line_shares_the_date_of_one_from_a_later_second`, unchanged.
