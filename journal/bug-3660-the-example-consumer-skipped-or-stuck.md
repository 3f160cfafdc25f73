# Bug 3660: the example consumer skipped reports, or stuck for good

Status: fixed. A tester found it, who had not written the consumer.

| What happened | Cause | Fix |
|---|---|---|
| A site was added between two runs, and its first reports expired. The consumer copied 3 of 13, and exited 0 | It asked for "the oldest that is kept", against the guide's own advice | Every first cursor has a date, which the database keeps |
| A limited reader was given another vehicle, whose shard was never read. The old shard got a second cursor | It knew roots by their places in the list, as the API's description said to. But a limited reader's list has only its own roots | It knows a root by its first cursor. The description now says so |
| Two consumers shared a database for a few seconds. Each multiplied the other's cursors, and every later run failed on a repeated report | It deleted a cursor by its row, and did not look whether that was still there | A page is saved only if its cursor is still there to delete |

The price of the first fix is that a new database needs `--since-ms` once any report has expired. `answers/consumer_skips_or_repeats.py` shows all three, and each was `BROKEN` before.
