# What a query costs

## The problem

The target is 50,000 queries a second for a vehicle's last three reports, which is 1,667 at each server. Four fifths of them are for parked vehicles, whose reports have left memory and lie in segments far apart.
At `470dfff1` most failures were [refusals](reads-on-credit.md). This entry is about the work that remains once they are let in.

## The roofline

By arithmetic, for one such query:

| Step | Floor | Why |
|---|---|---|
| HTTPS | 15 µs | One receive, one send, and 600 bytes of JSON |
| The call to the leader, and from there to the holder | 30 µs | Four frames, each sent and received |
| Confirming the leader | Nothing | Heartbeats can ride with entries |
| Finding the segments | 1 µs each | A look in memory |
| A page of 513 reports | 60 µs each, and a query needs one to three | 60 kB are checked and decompressed for one report |

That is about 150 µs, or a quarter of a core at each server. A profile of the code before these changes, with 5,000 queries a second and reports of about 500 bytes, had 422 µs in the workers, 138 in the API and 31 in the dispatcher.

## Each change by itself

| Change | Without | With | How it was measured |
|---|---|---|---|
| A ReadIndex that would follow close on another waits for the next proposal | 3.0 frames a query | 0.6 | Simulation, at 1,000 queries and 1,000 reports a second |
| A short query is looked up while its ReadIndex is on its way | | | Not timed. It saves the lesser of two round trips |
| The API's routes are built once, and two layers are plain calls | | | Not timed alone. The profile showed the routes being boxed anew for each call |
| A filter in memory says which sessions a recent part has | | | Not timed alone. It saves six system calls for each segment that is passed over |
| A decoded page is fetched in its exact ranges, and the manifest says which peer has them | About 770 kB | About 90 kB | By arithmetic. A test holds it to twice the page and a little more |
| Lookups that lack the same range share a request | | Ten times the queries took 12% more bytes | Simulation, with two holders dead |
| A page of latest reports scans up to 32 segments at once | A round trip for each segment | One | A test, with 14 segments |
| The feed's pages may be 1 MiB across a link, since they now go in parts | 25 s | 8 to 17 s | `feed` of about 3 million reports, as below. On a busy machine: one run without, and two of a development build with |

A short query that is looked up early is still linearizable. The leader has applied all that was committed when the query came, and the reply waits for a round of heartbeats that was sent after that.
With that wait taken out, `queries_ride_out_a_failover_and_a_deposed_leader_answers_none` fails.

## What it gives

One run each of a release build with all of these changes, on a quiet 32-core machine. The earlier figures are those of `dea90ce`, and were not timed alternately with these.

| | Failed | Queries' p50 / p99 | Answers a second, worst and best 5 s | Reports' p99 in calm |
|---|---|---|---|---|
| `reading`, cut to 60 s | 0 of 240,681 | 55 / 93 ms. It was 141 | All | 57 ms |
| `reading-tenfold` | 0.15% | 66 / 868 ms | 39,000 and 40,200. They were 24,000 and 37,000 | 77 ms. It was 68 |
| `reading-archive` | 12.6% | 117 / 1,077 ms | 21,600 and 40,100. They were 19,000 and 40,000 | 126 ms. It was 121 |

- `reading-tenfold` now keeps its rate. **It misses the aim that reports wait at most a fifth longer,** since they wait a third longer. Its failures were all the driver's running out of descriptors, so a client now has at most 8,000 reads under way. That was not run again.
- **`reading-archive` still misses both aims.** Each query reads a page of every segment, and the run used 25 of the machine's 32 cores on average.

With one of five servers killed for 22 s under 2,000 queries a second, 2,421 were refused, all in the first 7 s. That was a development build on a busy machine, before lookups shared their requests.
So an outage still begins with cold caches. Decoding then took over a quarter of the workers' time in `eval_poly`, which the library repeats for each range however short.

`testing/time-reads` gave these, in the same conditions as the table above. It has 60,000 vehicles, 60% of them in one shard, on sites 15 to 45 ms apart.

| Command | Small | Large |
|---|---|---|
| `query` | 0.11 s for the last report | 2.5 s for 55,887 reports |
| `vehicles`, with or without `--latest` | | 1.3 s |
| `feed` | 0.11 s for none | 5.8 s for 3.06 million |
| `export` | 0.23 s for none | 5.5 s for the same |

Round trips bound every large case, and CPU bounds none. The worst that is left is one vehicle's long history, which comes 4,096 reports at a time. The sink reads as `feed` does, and was not timed.

## Not built

| Option | Why not |
|---|---|
| Reads under a lease | Nothing else relies on clocks for a right answer, and the heartbeats are now free |
| Pages of 129 reports | It would cut a page's cost and a decoded page's bytes by four. But it costs every report some compression and some time in its flush, and those have targets too. It is the next thing to try |
| Each vehicle's last three reports in the leader's memory | About 250 MB a shard, for one shape of query, and it is empty after a failover |
| HTTP/2 | Shares of memory, and the eviction of stalled readers, all rest on one call to a connection. The limit on connections was raised instead |
