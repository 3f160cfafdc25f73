# A fixed turn, or a shared beat

**Problem.** Cost follows turns times peers written to ([turn length](turn-length.md)). A longer turn is cheaper, but a report waits for about four of
them, because each server's turns fall at their own moments.

**Choice.** The whole group keeps one beat, by group time (`beat.rs`). Receivers forward on it, leaders propose 5 ms after
it, and every later step happens at once. A report waits once, and a follower syncs all its leaders' entries together. The beat adapts: 50 ms, then
25 from 200 reports/s, and 12.5 from 8,000. The fixed turn, without a beat, is in commit `ba2ef4b`.

At 27,000 reports/s a server: `fleet.toml` cut to 25 s with a smaller audit, alternately, on a quiet 32-core VM whose memory had not been touched beforehand.

| | CPU µs a report | Wait p50, ms | p99, ms | Frames a report |
|---|---|---|---|---|
| Fixed 2 ms turn, `ba2ef4b` | 27.4, 22.0, 23.5 | 15, 15, 16 | 107, 68, 82 | 0.10 |
| The first beat, 25 ms, `2eaf676` | 17.1, 17.2, 17.0 | 37, 38, 39 | 119, 110, 125 | 0.022 |

At 833 reports/s a server: [`share.toml`](../workloads/share.toml), alternately, on 16 cores of a shared machine. The 10 ms row is that commit with `turn_ms` changed. The beat is as it is [now](#spending-the-slack), with
other later commits too; two more runs of it took 43 and 59 µs.

| | CPU µs a report | Wait p50, ms | p99, ms | Frames a report |
|---|---|---|---|---|
| Fixed 2 ms turn, `ba2ef4b` | 291, 272, 271 | 20, 23, 20 | 26, 35, 26 | 3.4 |
| Fixed 10 ms turn | 111, 106, 98 | 48, 48, 48 | 64, 63, 62 | 1.2 |
| The beat, `1715188` | 59, 59, 60 | 52, 52, 52 | 81, 82, 80 | 0.59 |

No one length of turn suits both loads. On a busy server the beat saves a quarter of the CPU. At the real load it takes a fifth of the short turn's, and little over half of the long one's for the same median wait. We kept it.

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
410 ms: the p99 was 237 ms and the worst second 522. So merges now rest for 5 s after any sync of 25 ms (`strain.rs`, `b618698`).
**That did not cure it.** Three runs gave 88, 248 and 432 ms, with worst seconds of 237, 586 and 680. Our guess is that a slow sync comes too late as a
warning, when 15 servers begin merging on one disk together. It may have helped the surge, whose one run since cleared its backlog in 20.7 s.

That guess was wrong: see [keeping out of the log's way](sharing-the-disk.md), and [followers keep no sessions](sessions-on-followers.md).

## Spending the slack

At the real load the p99 was 52 ms, where 250 is allowed, and a report cost ten times what it does on a busy server. A beat of 50 ms would halve that, but had put `storm.toml`'s calm p99 at 254. Its
slowest reports are those that a route has taken far from home. They pay for the distance twice, and then wait for two beats, because they arrive after the proposal that they were sent for. All the
others had 90 ms to spare. So near and far reports now have beats of their own, and a leader proposes at the next of its own steps, whichever brought it work (`afc493f`).

Single runs on a shared machine, of `share.toml` and of `storm.toml`'s first, calm 30 s:

| | `share`: CPU µs | p99, ms | `storm`: CPU µs | p99, ms |
|---|---|---|---|---|
| 25 ms for all | 117, 130 | 52, 52 | 119, 124 | 225, 225 |
| with turns at least 5 ms apart, not 2 | 89 | 66 | | |
| 50 ms near and 25 far, resting between steps | 76 | 82 | 92 | 238 |

That left `storm.toml` too little margin, so a server that has far reports does not rest.

**At 50 reports/s a server**, as in `wide.toml`, 480 servers on one machine run out of cores and of syncs. On a quiet VM:

| Forward every | Propose every | CPU µs | Frames a report | Calm p99, ms |
|---|---|---|---|---|
| 50 ms | 50 ms | 817 | 5.7 | 233 |
| 25 | 50 | 867 | 5.8 | 222 |
| 50 near, 25 far | 25 | 848 | 5.8 | 401, on a host short of CPU |
| 100 near, 25 far | 25 | 816 | 5.0 | 415, likewise |
| 25 | 100 | 606 | 4.3 | 211 |
| **25, resting** | **100** | **557** | **4.3** | **214** |

We had expected the longer wait for a proposal to show. It did not, since a report had often been waiting two short beats anyway. So few reports seldom share an ask however long they wait, but they do share an entry, and its five syncs.

It did show in two other places. `upload.toml`, at 150 reports/s a server and with a 100 ms link, had a calm p99 of 254 ms, so the slowest beat now ends at 100 reports/s, not 200, and the load is
smoothed so that `wide.toml` stays under that. And the audit's vehicles, which have one packet in flight, could no longer send their 14 a second. So a leader that hears from a session twice in a second proposes every 25 ms.
Below 100 reports/s a server, a link of 100 ms still leaves no margin.
