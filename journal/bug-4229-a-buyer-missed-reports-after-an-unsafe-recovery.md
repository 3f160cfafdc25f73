# Bug 4229: a buyer missed its own reports after an unsafe recovery

Status: fixed. Found by a tester of clients and connectors.

A credential with `--since` has a sequence number for each vehicle. An unsafe recovery lost four reports from just before that, and gave their numbers to the buyer's. The buyer got two of its six, with exit 0.

When the credential is issued, every report below the number is dated before its time. So one that is not shows that the numbers were given out again. In a group that has had an unsafe recovery, a query that withholds anything now looks at the last report withheld, and the feed at each. If that is from the buyer's time, the read is refused with the advice to issue the credential again.

We did not give such reports by their dates, since a wrong clock could then give away a seller's. Nor does the recovery revoke every dated reader, most of which it has not touched.

It costs such a query one more read, and only in such a group. A reader that asks only for numbers from its first on is not refused, and has the vehicle's alarm to go by. It left out [restores](bug-4276-a-buyer-missed-reports-after-a-restore.md) and [the list](bug-4277-the-list-withheld-a-buyers-own-report.md).

`access/buyer_misses_reports_after_an_unsafe_recovery.py` is broken without the fix.
