# Bug 1602: lines that waited behind a full outbox were dated up to 3 s late

Status: fixed. Found by a tester of clients.

`send` dated a batch of 128 lines by its last, which could be a second after its first (bug 1362). It now makes a batch only of lines from one second of the vehicle's clock. So up to 127 lines at the end of each second have a sync each.

The test is `no_line_shares_the_date_of_one_from_a_later_second`.
