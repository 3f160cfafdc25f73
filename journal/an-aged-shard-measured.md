# An aged shard, on real servers

[A shard of five years](a-shard-of-five-years.md) timed the loop's work in memory. Does anything else grow with age faster than its job?

```sh
target/release/wrenfield-lab age --archive --hours 8760 --vehicles 100 --reports 1 --out /dev/shm/age
```

The servers were a release build of `244e1462`, with disks and the store on a tmpfs. The machine had five to eight times as many busy threads as cores, so read the CPU and the requests, and not the times. Each column is one run.
CPU is that of all five servers, which use 75 to 80 ms a second when nothing happens. 100 vehicles sent a report of 8 bytes for each flush, and all but the last day was archived.
**This is a quiet shard,** with one flush an hour. A full one makes 13 times as many flushes and segments.

| | One day | One year |
|---|---|---|
| Flushes; segments | 26; 26 | 8,761; 298 |
| Start of a follower: CPU | 0.14 s | 0.40 s |
| Start of all five: CPU; requests | 0.64 s; 116 | 1.3 s; 116 |
| Failover: CPU; read from the store | 15 ms; 0 kB | 59 ms; 316 kB |
| Rebuild on an empty disk: CPU | 0.34 s | 0.52 s |
| `status`: CPU | 2.3 ms | 2.5 ms |
| One vehicle's first month: CPU of the median; the most requests | 4.0 ms; 0 | 3.7 ms; 20 |
| Restore: its own CPU; requests; read from the store | 0.15 s; 136; 55 kB | 0.75 s; 3,534; 50 MB |
| The largest server, the filling included | 102 MiB | 192 MiB |

The second five-year run had not ended in time, so **five years is not measured.**

- `status`, a rebuild and a month's query hardly grow. The query's median found its segments in the cache, so the most requests is the figure to read.
- A restore grows with its job, which is to copy every object.
- **A backup grows with age,** since each has the whole manifest and timeline. The 316 kB that a failover and a calm 10 s each read fit one backup being read back. We did not change that.
- **A start grows a little.** We did not find where.
- The query that timed the failover took 49 ms at one day and 452 at one year. An earlier pair of runs had 25 and 450. We did not find why. Acks in the later run waited at most 54 ms.

## What the runs found in the lab

- Its store could neither list folders nor copy an object, so no restore could use it. It now does both.
- **On a busy machine the shard may split while it fills, and `age` then never ends,** since it goes on counting the closed shard's flushes. That spoiled our first five-year run. The cure is for `age` to turn `autosplit` off, which we did by hand for the second.
