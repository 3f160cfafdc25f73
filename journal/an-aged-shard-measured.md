# An aged shard, on real servers

[A shard of five years](a-shard-of-five-years.md) timed the loop's work in memory. Does anything else grow with age faster than its job?

```sh
target/release/wrenfield-lab age --archive --hours 8760 --vehicles 100 --reports 1 --out /dev/shm/age
```

The servers were a release build of `244e1462`, with disks and the store on a tmpfs. The machine had five to eight times as many busy threads as cores, so read the CPU and the requests, and not the times. Each column is one run.
CPU is that of all five servers, which use 75 to 80 ms a second when nothing happens. 100 vehicles sent a report of 8 bytes for each flush, and all but the last day was archived.
**This is a quiet shard,** with one flush an hour. A full one makes 13 times as many flushes and segments.

| | One day | One year | Five years |
|---|---|---|---|
| Flushes; segments | 26; 26 | 8,761; 298 | 43,801; 1,393 |
| Start of a follower: CPU; time | 0.14 s; 0.5 s | 0.40 s; 0.9 s | 1.2 s; 1.3 s |
| Start of all five: CPU; requests; read from the store | 0.64 s; 116; 9 kB | 1.3 s; 116; 324 kB | 3.8 s; 116; 1,589 kB |
| Failover: CPU; time until a query is answered | 15 ms; 49 ms | 59 ms; 452 ms | 11 ms; 9 ms |
| Rebuild on an empty disk: CPU; time | 0.34 s; 1.0 s | 0.52 s; 1.0 s | 1.4 s; 0.9 s |
| `status`: CPU | 2.3 ms | 2.5 ms | 2.8 ms |
| One vehicle's first month: CPU of the median; the most requests | 4.0 ms; 0 | 3.7 ms; 20 | 4.9 ms; 17 |
| Restore: its own CPU; requests; read from the store | 0.15 s; 136; 55 kB | 0.75 s; 3,534; 50 MB | 3.7 s; 13,073; 194 MB |
| The largest server, the filling included | 102 MiB | 192 MiB | 270 MiB |

A failover, `status` and a month's query do not grow. The query's median made no request, so the most requests is the figure to read. A restore grows with its job, which is to copy every object.

**Three things grow though their job does not, and we changed none of them.**

- **A start and a rebuild** each cost about 0.2 s more CPU for each year. We did not find where, or whether it follows flushes or segments. If it follows either, a full shard's start would take about 14 s of CPU at five years.
- **A backup** has the whole manifest and timeline. What a start of all five reads fits one backup being read back, at about 320 kB for each year.
- **Memory,** though that peak includes the hurried filling.

An earlier pair of runs gave 25 ms for the failover at one day, and 450 at ten months. So that time is either very short or about 450 ms, whatever the age. We did not find why.

## What the runs found in the lab

- Its store could neither list folders nor copy an object, so no restore could use it. It now does both.
- **On a busy machine the shard may split while it fills, and `age` then never ends,** since it goes on counting the closed shard's flushes. That spoiled our first five-year run. The cure is for `age` to turn `autosplit` off, which we did by hand for the second.
