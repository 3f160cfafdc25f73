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

That is about 150 µs, or a quarter of a core at each server. A profile of `470dfff1`'s successor, with 5,000 queries a second and reports of about 500 bytes, had 422 µs in the workers, 138 in the API and 31 in the dispatcher.

## Each change by itself

| Change | Without | With | How it was measured |
|---|---|---|---|
| A ReadIndex that would follow close on another waits for the next proposal | 3.0 frames a query | 0.6 | Simulation, at 1,000 queries and 1,000 reports a second |
| A short query is looked up while its ReadIndex is on its way | | | Not timed. It saves the lesser of two round trips |
| The API's routes are built once, and two layers are plain calls | | | Not timed alone. The profile showed the routes being boxed anew for each call |
| A filter in memory says which sessions a recent part has | | | Not timed alone. It saves six system calls for each segment that is passed over |
| A decoded page is fetched in its exact ranges, and the manifest says which peer has them | About 770 kB | About 90 kB | By arithmetic. A test holds it to twice the page and a little more |
| A page of latest reports scans up to 32 segments at once | A round trip for each segment | One | A test, with 14 segments |
| The feed's pages may be 1 MiB across a link, since they now go in parts | 256 KiB a round trip | | See below |

A short query that is looked up early is still linearizable. The leader has applied all that was committed when the query came, and the reply waits for a round of heartbeats that was sent after that.
With that wait taken out, `queries_ride_out_a_failover_and_a_deposed_leader_answers_none` fails.

## Not built

| Option | Why not |
|---|---|
| Reads under a lease | Nothing else relies on clocks for a right answer, and the heartbeats are now free |
| Pages of 129 reports | It would cut a page's cost and a decoded page's bytes by four. But it costs every report some compression and some time in its flush, and those have targets too. It is the next thing to try |
| Each vehicle's last three reports in the leader's memory | About 250 MB a shard, for one shape of query, and it is empty after a failover |
| HTTP/2 | Shares of memory, and the eviction of stalled readers, all rest on one call to a connection. The limit on connections was raised instead |
