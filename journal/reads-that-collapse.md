# Reads that collapse

## The problem

On `reading.toml`, one planned restart made every later query fail. Since history was coded, most lookups go to another site, and each held one of
8 threads for the round trip. The queue behind those threads held as much work as a caller waits for, and nothing had a deadline. So once it was
full, every answer was for a caller who had gone. Reads of the archive had 32 threads and the same shape.

`simulation/tests/queries.rs` shows it in seconds. On the old code, after a burst and a restart, five seconds of 200 queries a second saw 709 answers
and 6,474 timeouts, most of them the burst's. With one holder paused, or with one dead and another's reads hung, it answered none at all.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| More threads | It moves the cliff, and every thread still needs a connection to each peer |
| Deadlines and shedding alone | It ends the collapse, but a server still does only 8 lookups in a round trip |
| Make the readers of parts `async` | Compaction, repair, scrubbing and export share them, and the simulation would need an executor |
| **Send lookups as messages, and run again one that lacks bytes** | |

A source that lacks a range notes it and fails with `WouldBlock`. The dispatcher fetches what was noted, and runs the lookup again. The readers
and their checksums are unchanged. The price is repeated work, so a lookup keeps the reports that it has found and the segment that it has reached.
It also keeps the ranges that its last run used, which is why a cache's evictions cannot keep a read of the archive from finishing.

The controllers in `server/src/overload/` are known ones: a queue whose timeout shortens once it stands, a token bucket for retries, and adaptive
throttling at the first server. We left out serving the newest first, since work in a standing queue is already under 50 ms old. There is no message
to cancel a read, for the same reason: it would seldom arrive before the read had been done or shed.

## What went wrong on the way

- **The first version did not collapse, but failed 8,163 of 280,493 queries,** all in the restart, with a p99 of 1,090 ms. That was 4,000 queries a
  second for 30 reports of 200,000 vehicles, in a development build on a busy machine. By reading, each query that was decoded from parity made
  some 25 round trips, and they held all 512 of the driver's threads. Decoded blocks are now cached, since a holder's absence sends every
  query to the same few parts, and the driver has 1,024 threads.
- **The driver could collapse by itself.** Once it was 5 s behind, it sent every query with no time left. It now fails one that is a second late.
- **A hung disk looked like an overload.** Its queue stood, so it refused, and nobody decodes round a refusal. A worker that is busy for 2 s is
  now taken as stuck, and its server passes lookups to peers.
- **The dearest refusal was the API's.** A caller with more than 256 reads at a server paid for a TLS handshake to be refused. The client now refuses its own.

## Measurements

One run each, of development builds on a tmpfs, on 32 cores that other work was also using. The workloads are scaled down: 100,000 vehicles with reports of 900 to
1,024 bytes, for 70 s with the restart at 45 s, or for 50 s. The distances and the rates of queries are unchanged.

| | Queries failed | Answers a second | Queries' p50 / p99 | Reports' p99 in calm |
|---|---|---|---|---|
| `reading`, at `40f9010` | 97,098 of 281,152, and nearly all from 5 s after the restart | | 726 / 5,001 ms | 94 ms |
| `reading` | 0 of 281,152 | 4,000 | 81 / 191 ms | 125 ms |
| `reading-tenfold` | 82% | 7,200 | 258 / 1,664 ms | 1,203 ms |
| `reading-archive` | 82% | 7,200 | 292 / 1,990 ms | 807 ms |

Every answer was right in all of them, and the answers never stopped. In the last two, answers in each 10 s ranged from 31,000 to 117,000 and from 36,000 to 155,000, so
we have not shown that 90% of the best rate is kept. Most failures were refusals, and the rest were queries that the driver never sent.

**The aim that ten times the queries raise the reports' p99 by at most a fifth was missed by far.** The machine was nearly out of CPU, and the driver's
10,000 threads shared it, so these runs cannot say how much of that is the servers' doing. Two suspects are theirs. Each read wakes three loops, which shed
only once calls have waited 20 ms for half a second. And the driver uses an admin's credentials, whose API thread has the loop's own priority.

Four more runs of `reading` met a machine with a load of 60 to 213, and failed 20% to 89% of their queries, with reports seconds late too. Nearly
all of those were never sent.

Then at full size, again one run each of a development build:

| | Queries failed | Answers a second | Queries' p50 / p99 | Reports' p99 in calm | The driver's lag, p99 |
|---|---|---|---|---|---|
| `reading` | 0 of 400,337 | 4,000 | 68 / 138 ms | 77 ms | 3 ms |
| `reading-tenfold` | 88% | 4,900 | 1,079 / 3,238 ms | 59 s | 6.4 s |
| `reading-archive` | 95% | 1,900 | 1,099 / 5,079 ms | 58 s | 5.7 s |

So `reading` meets its aims, and **the other two meet neither of theirs.** They took the machine's load from 21 to over 240, and the driver itself ran seconds late.
They need a release build, a driver that does not take a thread for each query, and a machine of its own for that driver. Until then it is not shown
that an excess of reads leaves reports alone.

## What is left

- Ranges from a peer have a window of 2 MiB, but pages have only their own limit of 256 KiB each. Many whole-history readers on a link of a few
  Mbit/s would still delay the log's entries behind them.
- A reader of the feed that is catching up gets 256 KiB a round trip from a holder, where one at the leader got 1 MiB.
- The throttle is by shard and kind of read, and not by caller.
- `status` and the metrics do not count refused reads. If the leader's own sampled reads are shed for long, its claim that history can be read
  becomes unproven.
