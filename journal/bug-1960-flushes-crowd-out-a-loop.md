# Bug 1960: flushes crowd out a loop that is short of cores

Status: open. Found by [a sweep of offered load](when-the-cores-run-out.md#acks-against-offered-load), and listed by a reading of this journal ([H11](known-from-reading.md)). It costs time only.

Each flush has a third of a loop's claim on a core, but nothing limits how many run at once. With five servers on one core and four times their capacity, acks once fell to nothing while all shards flushed.

We ran five servers on one core again, in development builds. Each row is one drill of 50 to 70 s, on a machine whose other work shared that core.

| Reports offered a second | Flushes' niceness | The fewest acks in a second | Left after the drain | A server's peak memory |
|---|---|---|---|---|
| 10,000 | 5 | 9,634 | 0 | 342 MiB |
| 60,000 | 5 | 28,016 | 0 | 523 MiB |
| 150,000 | 5 | 8,857, and 42,847 in a second run | 0 | 813 and 734 MiB |
| 150,000 | 19 | 32,211 | 159,371 | 1,038 MiB |

So acks dipped, and never stopped. We did not trace those dips to flushes.

**The attempt** is the last row. Its dip is within the spread of the other two, and the overload had not cleared a minute after it ended, so it was not kept. To encode only as many flushes at once as there are cores has not been tried.

`testing/reproductions/stalls/flushes_outweigh_the_loop_on_one_core.py` is expected to fail. The dips vary too much for a test, so it shows only the cause: one server's flushes together outweigh its loop.
