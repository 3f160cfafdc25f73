# The feed's cursor, and retention

## A cursor that outlives the log

The design said "a feed cursor is a log index". That fails at the first cut: the reports move into a segment sorted by session, which
each replica then merges in its own time. These options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| A log index, and a column for it in every segment | About 1.5 to 2.4 B a report on top of 10.2, against a budget of 12. A page in log order would still need a pass over a whole segment |
| A cut number and a row | A merge forgets which cut a row came from |
| A sequence number for each session | A cursor of 2 million entries |
| Feeding only from finished cuts | Minutes behind at 833 reports/s a shard, and an hour in a quiet one |
| **A time, and within a window of time a key** | Chosen. Segments already hold each report's time, so it costs nothing on disk |

The feed owes order only within a session. So a reader that keeps up takes whole milliseconds from the log, and one that is behind takes a
window as wide as a merged segment, in that segment's own order. Resuming inside a segment costs one pass over it, once.

Three rules make a time as sharp as an index. Each costs a comparison an entry, and nothing a report.

- Times never fall along a log, and no millisecond is split between two cuts. A replica redates an entry that would break this.
- A millisecond is given out only once it is over: a later entry has been applied, or the leader's clock has left it with nothing on its way.
- A new leader starts after the log's last millisecond, because its clock may be behind that of the leader who closed it.

## What the simulation catches

It has a reader for each vehicle, which asks any server, naps, and starts again. Bugs were planted one at a time.

| Planted | Seeds that failed |
|---|---|
| A crowded millisecond is not sorted | 39 of 100 |
| An expired cursor is moved on in silence | 15 of 100 |
| A millisecond is closed with entries on their way | 3 of 100 |
| A millisecond may be split between cuts | 1 of 100 |
| A new leader may reuse the last millisecond | No more of 1,600 than without it. It has a unit test instead |
| A millisecond is closed before the leader's clock has left it | Likewise, and no test shows it |
| A leader gives `end` without asking a quorum | 9 of 1,500, when the real bug below was failing 5 by itself. The other four were not read |

It also found a real one, in 5 of 1,500 seeds: see [bugs-found](bugs-found.md).

## Rate

15 servers, the driver and one `wrenfield feed --follow` shared a busy 32-core VM. 200,000 vehicles sent 400,000 reports/s for 25 s, with the
fleet workload's payloads and site weights. One run each.

| | Load average | Acked/s | Followed/s | Lag, p50 and p99 in each 3 s |
|---|---|---|---|---|
| Pages of 256 KiB, and a health check before each | 150 | 300,000 | 45,000-229,000 | Grew to 23 s and 33 s |
| Pages of 1 MiB from the leader, and no check | 70 | 400,000 | 376,000-422,000 | 87-156 ms, 221-420 ms |

The machine changed as well as the code, so the table does not say how much each gave. The reasoning was that a reader gets one page for each
turn of the leader's loop, and that a busy loop's turns are long. For the same reason a reader more than 100 ms behind is served with no
quorum check, which would wait for the beat: what has committed is right whoever leads.

In the second run the follower printed exactly the 10,000,000 reports sent, for 1.3 µs of its own CPU each. Reading them all again took 9.5 s as
JSON, and 8.1 s into Parquet, where DuckDB found no gap or repeat. That cost the servers 0.7 µs a report.

## Retention does not trust group time

The first idea was to expire by group time, which no wall clock can step. But it follows the *fastest monotonic* clock, so one broken timer
moves the whole group, for good. That is safe for keys, whose lives it only shortens, and not for deleting. Adding the shard leader's own wall clock is not
enough, since the leader may be the broken machine. So servers send their wall clocks with their check-ins, and the control group publishes the
time that both group time and a majority have reached. With group time alone, the story that leaps one clock loses reports at once.

Expiry takes effect at a cut, so a checkpoint always names exactly the segments that it needs, and fetch and repair only had to start from its first
cut rather than from 0. Nothing is stored for each session: a query that meets expired reports looks for the first one kept, oldest segment first.
The price is that `inspect` can no longer work out a running hash from the bytes alone, and takes the checkpoint's word for a shard that has expired any.
