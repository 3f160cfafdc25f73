# A fixed turn, or a shared beat

**Problem.** Cost follows turns times peers written to ([turn length](turn-length.md)). A longer turn is cheaper, but a report waits for about four of
them, because each server's turns fall at their own moments.

**Choice.** The whole group keeps one beat, by group time ([`beat.rs`](../crates/server/src/beat.rs)). Receivers forward on it, leaders propose 5 ms after
it, and every later step happens at once. A report waits once, and a follower syncs all its leaders' entries together. The beat adapts: 50 ms, then
25 from 200 reports/s, and 12.5 from 8,000. The fixed turn, without a beat, is in commit `ba2ef4b`.

At 27,000 reports/s a server: `fleet.toml` cut to 25 s with a smaller audit, alternately, on a quiet 32-core VM whose memory had not been touched beforehand.

| | CPU µs a report | Wait p50, ms | p99, ms | Frames a report |
|---|---|---|---|---|
| Fixed 2 ms turn, `ba2ef4b` | 27.4, 22.0, 23.5 | 15, 15, 16 | 107, 68, 82 | 0.10 |
| The first beat, 25 ms, `2eaf676` | 17.1, 17.2, 17.0 | 37, 38, 39 | 119, 110, 125 | 0.022 |

At 833 reports/s a server we have no alternating runs. On [30 separate machines](the-full-size.md#other-runs), the fixed turn took 112 µs and
2.65 messages a report, with a calm p99 of 84 ms. With the beat, 120 machines took 41 µs and 0.54, with 122 ms. Those two differ in size and in other commits too.
On a busy server the beat saves a quarter of the CPU, and it seems to save more at the real load, for 20 to 30 ms on the median wait. We kept it.

## What came next

Single runs of the same 25 s, so small differences mean nothing.

| | CPU µs | p99, ms | A typical second's p99, ms |
|---|---|---|---|
| Overlapped lookups and huge pages (the first run in a fresh VM, which inflates CPU) | 18.8 | 122 | 64 to 203 |
| Cuts written at 64 MB/s | 12.95 | 95 | 66 |
| Cuts at 40 MB/s, and a 12.5 ms beat | 13.5 | 94 | 33 |

**The session table.** `State::apply` was 16.8% of the profile, in cache and TLB misses: each lookup waited alone for memory. Now a tight loop
touches a batch's sessions first, so that the misses overlap, and the allocator uses huge pages (`aaa0b18`). The two together left 6.1%. We did not
measure them apart.

**A shorter beat when busy.** A batch that misses the 5 ms before leaders propose waits a second beat, which is why 25 ms gave 66. Halving it cost about
half a microsecond. The last row's p99 is from its first two seconds, before the beat adapted, so the beat is now chosen at every tick.

**Pacing cuts.** A cut written at full speed competes with the log's syncs. We also tried a pace that waited on the disk, and dropped it: with it `surge.toml`
took 53 s to clear its backlog, and syncs still took up to 4.9 s. With a steady pace (`e7a06d6`) it took 44.8 s, but syncs reached 15.6 s. Neither is near the aim of 20 s.

**Merges give way.** Runs of 25 s hid the next problem. At full length the p99 held at 33 ms until merges began, at 39 s, and then syncs stalled for up to
410 ms: the p99 was 237 ms and the worst second 522. So merges now rest for 5 s after any sync of 25 ms ([`strain.rs`](../crates/storage/src/strain.rs), `b618698`).
**That did not cure it.** Three runs gave 88, 248 and 432 ms, with worst seconds of 237, 586 and 680. Our guess is that a slow sync comes too late as a
warning, when 15 servers begin merging on one disk together. It may have helped the surge, whose one run since cleared its backlog in 20.7 s.
