# Finding a vehicle's reports in the archive

## The problem

A query bisected a shard's segments by asking each where a report lay. A segment that lacks the vehicle cannot say, so the search walked on to
the next, at up to three requests each. We had written that down as a cost. It was an outage: with 60 segments in a store that takes 30 ms a request, a vehicle that was
enrolled late could not be queried from its start at all. The full fleet has that many after six days. Our measurements had used a parked vehicle and
active ones, all there from the first segment.

The aim was ten requests for any ten reports in a year, which is 3,650 segments. Ten reports may be in ten segments, so the search itself may cost none.

## The options

Only the last was built. The figures for the others are arithmetic.

| Option | Why not |
|---|---|
| Each session records its first flush and its long gaps | Bisection alone is 12 probes. Gaps have no bound, and a session fills its cache line already |
| An index by vehicle, in the store | At best 11 requests, and a second kind of object to compact, sweep and move |
| A Bloom filter for each part, in memory | About 150 MB a replica a year, and it cannot say which way to bisect |
| The same index as replicated state | It would be in every checkpoint, though it can be made again |
| **Each part indexes its sessions, and each replica caches those indexes on its disk** | Chosen |

The cache needs no format of its own. It is the part's header and one range of its bytes, so the part's checksums cover it, and the manifest's fingerprint
ties it to one object of one shard. A fault in it is an error of its own kind, or a rotten cache would have had `status` call a sound object damaged.
Every replica keeps one, so that a failover costs nothing.

## What it gives

`any_ten_reports_of_any_vehicle_...` archives 3,650 small segments to a folder, and counts the requests of a server that has just started.
"Without" is the same code with the cache turned off. These objects are small enough to be fetched whole, and a full-size one would cost two requests to pass over.

| Ten reports of a vehicle that | Without | With | Time with it |
|---|---|---|---|
| has one in every segment: its first, and some in the middle | 31, 30 | 10, 10 | 7 ms, 4 ms |
| was enrolled ten segments ago | 3,657 | 10 | 57 ms |
| reports once in 300 segments: from its first, and from its fourth | 4,903, 4,370 | 10, 10 | 212 ms, 187 ms |
| was laid up for the year: on both sides of the gap | 6,283 | 4 | 231 ms |
| sends in bursts: within one, and across two | 3,644, 3,648 | 1, 2 | 101 ms, 66 ms |

The times are from one run on a very busy machine, with the cache's files in memory. On real processes, with 80 segments in a store that takes 30 ms a request,
the late vehicle's ten reports took 0.4 s and 9 requests. The tenth had just been read.

## What it costs, and what is left

By arithmetic, a full-size part's indexes are about 140 kB, or 0.04% of it. That is 1.5 GB for each replica for each year, which a new replica
fetches in 22,000 requests. So disks depend on the group's age again, though slightly.

- Until those requests are done, a new replica that leads is as slow as the column "Without". A lookup that runs out of time is not resumed.
- A gap is still walked, though on the local disk. We have not timed a year's gap on a cold one. If each part listed every session that its shard has ever had, a search would only bisect.

## From cold

A restarted server still has its copies. A new one has none, nor has one whose disk is low, and a power cut may tear them. Ten reports in ten segments
leave no request for the search, so the indexes must be on some server's disk. Only the last option was built.

| Option | Why not |
|---|---|
| A replica may not lead until it has its copies | It would slow a failover for the sake of a cache, and does nothing for a torn copy |
| Read a peer's copies range by range | A year's gap would be thousands of round trips |
| **Pass the whole lookup to a peer, at the first copy that is missing** | |

The peer answers "nothing" if it lacks one too. Only when all have is the store searched as before. The background copying also asks peers first, so a new
replica no longer costs the store 22,000 requests, though 1.5 GB for each year now crosses between sites, within the limit on copies.

`a_new_server_needs_no_more_requests_...` archives 320 segments, holds up a new server's copying, and counts both servers' requests. A late vehicle's ten reports
took 320 requests without this and 10 with it. The new server then got every copy with no request to the store.

If every replica lacks the copies, as after a restore from the archive alone, the first queries are still slow. A segment that was archived in the last half
second has no copy anywhere, so a lookup that needs it visits four peers in vain.
