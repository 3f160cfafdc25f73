# Queries give way to reports

## The problem

After [reads stopped collapsing](reads-that-collapse.md), ten times the queries of `reading.toml` still made reports wait a minute. The aims were to keep 90% of the best rate of
answers, and to raise the reports' p99 by at most a fifth.

## What the profiles showed

We measured each thread's time running and waiting for a core, from `/proc`, and sampled with `perf`.

| Suspect | What we found |
|---|---|
| The driver's 10,000 threads | True. They and the blocking client's threads used 5.1 cores, against 2.9 for all 15 loops. With tasks on four threads, 2.3 cores gave 37,000 answers a second |
| A TLS handshake for each refusal | False. None was among the top samples, since the client keeps within its connections |
| HTTP for each refusal | True, by reading: a refusal passes through the same layers at both ends as an answer |
| The admins' API thread has the loop's priority | True. Those threads used up to 2.3 cores in all |
| Nobody suspected this | A socket stayed registered with the thread that had accepted it, so each call also woke that one. It used 0.4 to 0.6 cores, all in its poller |
| Three loops are woken for each read | Small. Loops take input in turns. With 37,000 answers a second, all 15 used 2.2 cores, reports included |
| Pages delay Raft's frames | Not seen, since these links have no limit on their rate. There is now a window, which has only a unit test |
| Lookups | The largest cost: up to 5.4 cores, over half of it in copying and checksumming the page, with reports of 1 kB |

The real cause was none of these alone. **Every controller looked at its own queue, and the machine ran out of cores before any of those stood.** Workers have a third of the
loop's weight, but there are eight. A report then waits for a core at each of a dozen hops, in the servers and outside them.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| `SCHED_IDLE` for workers and the API | A starved worker may hold a lock that the loop wants, would be taken for a hung disk, and has no floor |
| A fixed share of the cores | A server cannot know how many it really has |
| Refuse once calls wait 20 ms for the loop, as before | Six turns of that are far more than a fifth of 77 ms |
| **Cut the rate of queries while the loop waits for a core or is busy** | |

The kernel counts a thread's wait in `schedstat`. The rate falls by a tenth for each 100 ms in which the loop waited over 10% of the time or was 70% busy, and otherwise rises by 3%.
Those thresholds came from arithmetic, and the first was [later raised](#why-the-rate-fell). The client now throttles itself too, as the first server already did, so most of an excess is never sent.

## What went wrong on the way

- **The floor was too high for a small machine.** With 3.5 cores for everything, 500 queries a second for each server were more than it could spare, and the reports' p99 was 22 s. The floor
  is now a tenth of that while the loop never rests. The next run's p99 was 0.6 s, but it also got 5 cores, so the two do not compare well.
- **Through the archive, answers fell from 13,300 a second to 1,300.** Such a query takes several pages, and we took it that most were given up after the first. Later pages now wait out refusals.

## Measurements

One run each, of development builds on a tmpfs. Other work kept the machine's load between about 50 and 220, and a run got about 9 to 15 of its 32 cores. The workloads are
scaled down to 40 s and 200,000 vehicles that report every 2 s, with no restart. Without an archive, a query asks for the last 15 reports. Every answer was right.

| Queries offered | Archive | Failed | Answers a second, worst and best 5 s | Queries' p50 / p99 | Reports' p99 |
|---|---|---|---|---|---|
| 4,000 | no | 0 of 160,310 | all | 53 / 117 ms | 78 ms |
| 8,000 | no | 4% | 6,500 and 8,100 | 60 / 1,360 ms | 82 ms |
| 20,000 | no | 61% | 7,000 and 8,700 | 65 / 1,479 ms | 86 ms |
| 40,000 | no | 80% | 7,600 and 9,100 | 65 / 1,590 ms | 85 ms |
| 4,000 | yes | 425 of 160,310 | 3,900 and 4,000 | 92 / 528 ms | 84 ms |
| 8,000 | yes | 36% | 3,600 and 7,900 | 165 / 3,549 ms | 191 ms |
| 20,000 | yes | 75% | 3,300 and 7,600 | 454 / 4,317 ms | 165 ms |
| 40,000 | yes | 73% | 3,200 and 31,900 | 88 / 3,621 ms | 102 ms |
| 40,000, before later pages waited | yes | 89% | 1,300 and 13,300 | 130 / 2,257 ms | 104 ms |

At 40,000 without an archive the servers sat at their floor, which for 15 of them is 7,500 a second. So this shows that the floor holds and that reports are spared,
but not what a quiet machine can answer. Before the limit, a run with 100,000 vehicles and 13 cores fell from 37,000 answers a second to 15,000 as reads moved to the disks.

Through the archive, every run ends at about 3,600 a second, which would be the floor at two pages a query. The runs at 8,000 and 20,000 had the worst p99s for reports.

Then at full size for 45 s on a quiet machine, one run each. This was `38950fb`, which has the limit, but in which later pages did not yet wait.

| | Failed | Answers a second | Queries' p50 / p99 | Reports' p99 in calm |
|---|---|---|---|---|
| `reading` | 0 of 180,538 | 4,000 | 63 / 117 ms | 54 ms |
| `reading-tenfold` | 17% | 40,000 at first, and 24,000 to 29,000 in the last 17 s | 76 / 708 ms | 55 ms |
| `reading-archive` | 49% | 35,000 or so until 20 s, and then 800 to 16,000 | 86 / 929 ms | 76 ms |

So `reading` meets its aims, and `reading-tenfold` leaves reports alone. Its rate falls gradually to 68% of its best, we think because ever more of the reports asked for have left memory.
**`reading-archive` meets neither aim.** Every 10 s, as often as history is archived, its answers fall to a tenth and the reports' p99 is 132 to 160 ms for a second.
Answers then climb back at about the pace at which the limit rises. We have not profiled that second. Each newly archived part is in no cache, and lookups that want one row group each fetch it.

## Why the rate fell

We cut both workloads to a third: 5 servers, 333,333 vehicles and 13,333 queries a second, for 42 or 45 s. Both falls appeared there too.
**Our guess about `reading-tenfold` was mostly wrong.** Lookups do get dearer, but when its answers had fallen to 4,500 a second, everything together used only 6 cores.

| Cause | How we know | Remedy |
|---|---|---|
| The limit cut while the loop waited a tenth of the time, which reports do not notice | On this shared machine, loops wait about that long with few queries. See the thresholds below | Three tenths |
| After a spike, the limit rose by only 3% a step | From its lowest floor, that takes 13 s | It regained a quarter of the way to the last sustained rate, as BIC TCP does. [That has since been replaced](#a-test-that-was-loosened) |
| A client had at most 200 reads under way at a server | Only by arithmetic: 15 × 200 reads of 110 ms are 27,000 a second, which is where the quiet run ended | 450, of the 512 that a server now allows |
| A query that began in the archive took two pages, and visited the holder twice | By reading | The holder goes on to the archive, and gives one page |
| Each lookup that missed the cache fetched its own half megabyte | A test of 100 lookups at once. Once history outgrew the cache of 64 MiB, the store and its client took 1.6 cores | They share a request, and the cache is 256 MiB |
| A newly archived part had no copy of its indexes for half a second, so each lookup tried all five replicas | By reading | The uploader makes its copy from the disk |
| Counting references to a page's 513 payloads, and parsing whole blocks of the session index twice | Each was about a seventh of the workers' samples | Offsets, and one parse that stops early |

Uploads and compactions now also run at the workers' priority. We did not measure that alone. The drill's S3 server was not the limit: it now takes about 0.1 cores.

The holder hands a lookup back to the leader if the store is slow or fails, or else a slow store would make holders seem silent. HTTP/2 would do away with the cap on connections.
We did not try it, since the API's shares and timeouts all rest on one call to a connection.

These are release builds on a tmpfs, one run each, while other work kept the load between about 30 and 190. All but the first two rows were confined to 12 cores, of which they got up to 9.5.
Every answer was right. Rates are for the seconds from 20 on, when archiving has begun.

| Build | Archive | Offered | Failed | Answers a second | Reports' p99 |
|---|---|---|---|---|---|
| Before | no | 13,333 | 36% | 7,200 falling to 4,400 | 55 ms |
| Before | yes | 13,333 | 37% | 4,500 to 9,700 | 57 ms |
| All but the uploader's copy, threshold 0.1 | yes | 13,333 | 34% | 12,500 falling to 2,200 | 74 ms |
| The same, 0.3 | yes | 13,333 | 1.9% | 11,700 to 13,500 | 66 ms |
| The same, 0.2 | yes | 30,000 | 50% | 6,400 to 17,300 | 62 ms |
| The same, 0.3 | yes | 30,000 | 23% | 11,300 to 24,000 | 73 ms |
| The same, 0.3 | yes | 1,333 | none | all | 73 ms |
| Final | no | 13,333 | 0.3%, about the first second's shortfall | all | 54 ms |
| Final | yes | 13,333 | 2.2%, about the first five seconds' | all | 64 ms |
| Final | yes | 20,000 | 6% | 15,400 to 20,200 | 76 ms |
| Final | yes | 30,000 | 22% | 16,300 to 25,400 | 67 ms |

Offering more no longer gets less: from 30 s on, 20,000 offered gave a mean of 17,800 answers a second, and 30,000 gave 20,600. What remains of the fall with time is capacity,
since a query for all of a history reads a page of every segment. Reports' p99 rises for one second in ten, when every shard flushes at once for the archive, and does so at the ordinary rate of
queries too. So the fair comparison for `reading-archive` is with an archive and few queries. The machine was too noisy to settle it.

## A test that was loosened

The lower floor made the rate slower to return, and `ecee0e9` gave the simulation's test 11 s for that in place of 3. That was the wrong thing to change, and a second
reader found it. Remembering the last sustained rate got it to 6 s, since a long overload wears that memory away. The rate now rises in proportion to the loop's
headroom, from 3% a step to 25%. That needs no memory, and the test has its 3 s back. The table above was measured before this change.

## What is left

- A lookup reads and checks a page of 60 kB in each segment, which is now most of its cost. Smaller pages would trade that against compression.
- Readers that range over more than 256 MiB of archive at a server fetch half a megabyte for each miss. A cache on the disk would put that off.
- A client that starts at full rate loses some queries in its first seconds, probably while it opens its connections.
- The floor counts queries and not their cost, though one through the archive costs several times what a recent one does.
- The window for pages is 2 MiB for each shard and kind of query, by the mean size of recent pages. On a link of a few Mbit/s that is still seconds.
- The limits are by server and by shard, and not by caller, so one greedy reader costs the others their share.
