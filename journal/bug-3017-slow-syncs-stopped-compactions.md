# Bug 3017: one slow sync in each 3 s stopped compactions and purges

Status: fixed. Found by CI, where `compact` did not end in 120 s, and traced by a review.

One log sync of 25 ms stopped compaction for 5 s. A task waited up to 300 s for that to end, afresh for each piece, on the server's only compaction thread.
So a disk with an occasional slow sync rewrote 288 pieces a day, a purge of over 4,600 would miss its 30 days, and `status` said `healthy`.

| Option | Verdict |
|---|---|
| A longer time-out in the test | No. The stall is the product's |
| One patience for the server, and not one for each piece | It still stops for five minutes, and then ignores the disk altogether |
| Rest in proportion to the bytes moved, down to 4 MiB/s | Chosen. A small piece hardly waits, and a large one still leaves the log seven eighths of what it would have taken |

A piece still rests for at most 300 s in all, so none takes longer than it could before.

| One parity holder's log, from the review | `compact` of 300 kB | `erase --now` |
|---|---|---|
| Quick syncs | 3 s | 5 s |
| One sync in each 3 s takes 30 ms longer | 305 s | 608 s |
| The same, with the floor | 3 s | 5 s |

**Not measured:** what 4 MiB/s of compaction costs acks on a disk that is really saturated.

**Tests.** `testing/reproductions/run 3017` has both commands, and neither ends without the fix.
