# Bug 1560: tiny flushes slow a round of long reports

Status: open. Found by a review of tests that had been eased. It costs time only.

With flushes of 1 kB, a hundred vehicles of one shard each send two reports. A test asked that each such round be saved in 4 s, and that limit was removed after it failed.
Of eight seeds, five miss it, and the slowest round takes 10 s.

[The likely cause](bursts-are-not-slowness.md#what-is-left) is that reports of 1 kB get in a few at a time, and each few is a flush. Flushes are usually thousands of times as large.
We let a shard that is not itself behind take bulk whatever the server has unwritten. The same five seeds failed.

`known_issue_1560_each_round_of_reports_is_saved_in_4_s_however_small_flushes_are`, in `simulation/tests/history.rs`, has the first limit.
