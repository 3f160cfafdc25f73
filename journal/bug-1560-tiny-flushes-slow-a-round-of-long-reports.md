# Bug 1560: tiny flushes slow a round of long reports

Status: open. Found by a review of tests that had been eased. It costs time only.
What is left is not fixed. It is among [the known issues](../docs/known-issues.md#overloads), and keeps its test.

With flushes of 1 kB, a hundred vehicles of one shard each send two reports. A test asked that each such round be saved in 4 s, and that limit was removed after it failed.
Of eight seeds, five miss it, and the slowest round takes 10 s.

[The likely cause](bursts-are-not-slowness.md#what-is-left) is that reports of 1 kB get in a few at a time, and each few is a flush. Flushes are usually thousands of times as large.
We let a shard that is not itself behind take bulk whatever the server has unwritten. The same five seeds failed.

## The second attempt

In seed 1's slow round, 91 vehicles were refused about 400 times, and told to wait for up to 1.9 s. The bound of 14 unwritten flushes goes by their memory, so one entry of long reports counts as dozens.
The leader's waitlist also never learns how many it admits, so it asks back only 40 vehicles a second.

| Tried | The slow round of the first seed that fails |
|---|---|
| Nothing | 10 s |
| Bulk may have at least 256 KiB unwritten, or 1 MiB | 9.75 s |
| The leader's waitlist counts admissions | 5.5 s |
| Memory is counted in flushes of at least 1 MB | 4.25 s |
| Both of the last two | 4.25 s |

In the last three rows seed 1 was traced and not judged. None met the limit, so none was kept. Counting memory so would change nothing for flushes of the usual size.

`known_issue_1560_each_round_of_reports_is_saved_in_4_s_however_small_flushes_are`, in `simulation/tests/history.rs`, has the first limit.
