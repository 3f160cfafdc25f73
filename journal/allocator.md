# The allocator: mimalloc

A server allocates frames and log entries on one thread and frees them on another, so the allocator could matter to
CPU per report. But 480 servers must also fit on one machine, at 64 MiB each when idle.

| Allocator | Idle server: resident (of which heap and stacks) | CPU µs a report, 3 runs | Peak MiB, same runs |
|---|---|---|---|
| glibc | 13.7 MiB (1.7) | 49.2, 43.4, 44.2 | 157, 145, 153 |
| mimalloc 3 | 25.3 MiB (13.0) | not run | not run |
| mimalloc 3, `no_thp` | 15.7 MiB (3.1) | 38.2, 45.2, 36.8 | 170, 167, 159 |

Idle is one reading of one server of `up --vehicles 0`, 11 s after it started, with transparent huge pages set to
`madvise`. The loaded runs are drills of 6 servers and 80,000 reports/s for 10 s, release builds, taken alternately.
The machine was busy with other work (load average 30 or more on 32 cores, and p99 waits of 0.7 to 3.8 s with either
allocator), and the ranges overlap: the medians favour mimalloc by 14%, which is a hint and not a result.

At first we took mimalloc with `no_thp`, since it costs an idle server 2 MiB. With huge pages it costs 12, or 5 GiB over 480
servers.

**Huge pages are now on** (`aaa0b18`), since a busy server's profile was led by cache and TLB misses in the session table: see
[the beat](the-beat.md#what-came-next). With them, no server of `wide.toml`'s 480 passed 41 MiB.
