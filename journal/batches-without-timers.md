# Batches go when their senders have been heard

**Problem.** At a server's real share, three quarters of a report's CPU was in events: 10.5 µs of 43.8 on the log's thread, and about 24 in turns, frames
and wake-ups. Only longer batches make fewer of those, and the wait was to grow no longer. But a third of the wait was timers. A leader proposed 5 ms into
each interval, a follower wrote 5 ms after that, and each later hop waited out a rest of 4 ms or a turn of 2.

**We cut the timers, and spent the time on intervals that are a third longer:** 67 and 33 ms, where they were 50 and 25. [A busy server's](#a-busy-servers-interval) is 11.1 ms, where it was 12.5.

| Rule | Why |
|---|---|
| A leader proposes once it has heard every receiver that it heard in the last interval, from 2 ms on and by 7 | A quiet site is done by 2 ms. A busy one no longer misses the proposal |
| A server writes once it has heard every leader that it heard in the last interval | A follower of one leader has nothing to gather |
| A lightly loaded server with one leader takes each frame at once | Each is a whole step of a batch. After 24 turns in a tick it is paced again |
| The pace of turns gives way to a time that other servers expect | A write that was due at 7.5 ms had been made at 9 |
| Ticks fall at the start of an interval, and wait for its proposal | A follower's tick shares its forwarding turn, and a leader's heartbeats share its entries' frames |
| Load is what a server receives, or what its average shard applies | A server with eight gathered replicas had taken itself for busy, and one with none for idle |

## What was tried

These are single runs of a first design, on one 32-core VM. It had the longer intervals, the punctual turns and the rule for one leader, but still proposed at a fixed time.
`share.toml` was cut to 10 s. The host was short of cores at times during 14 of the 20 runs. Those that it plainly spoilt are left out, and the rest of the 14 have a star.

| `share.toml` | CPU a report, µs | Frames a report | Median; p99, ms |
|---|---|---|---|
| `470dfff1` * | 81.8 | 0.62 | 53; 81 |
| 50 ms * | 39.0 | 0.124 | 45; 71 |
| 67 ms | 34.5 | 0.105 | 53; 89 |
| 67 ms, proposing at 3 ms | 31.7 | 0.106 | 51; 85 |
| 67 ms, with no free turn after a lull * | 34.6 | 0.103 | 54; 90 |

So the longer interval is worth about 4.5 µs, and costs 18 ms. A free turn after any lull gained nothing, and was dropped.

| `fleet.toml`'s rate, from 480,000 vehicles for 12 s | CPU a report, µs | A typical second's p99, ms |
|---|---|---|
| `470dfff1` | 21.9 | 43.5 |
| `d9fcd7c4` * | 13.6 | 36 |
| 16.7 ms | 13.4 and 13.3 | 49 and 48 |
| 16.7 ms, with no rest before a proposal or a write | 13.4 | 49 |
| 16.7 ms, with turns of 1 ms * | 14.2 | 40 |

A third more interval should have cost 4 ms, and cost 12. We took that for the largest site's receivers missing a proposal at a fixed 5 ms, which led to the first rule.
[What a report costs](what-a-report-costs.md) has the figures of the design that was kept.

| In the simulation | Turns, frames and syncs before | After |
|---|---|---|
| An idle server's second | 58.7, 55.1, 2.1 | 59.4, 55.3, 1.3 |
| A report, at 200 a second for each server | 2.39, 2.53, 0.66 | 2.23, 2.15, 0.48 |

## A busy server's interval

It was 16.7 ms at first, and whole runs of `fleet.toml` then had a p99 of 39 to 45 ms, against 33 to 34 at `470dfff1`. So we timed three shorter settings of `3ae44d34`.
The workload was `fleet.toml`'s rate from 480,000 vehicles, for 22 s. All five ran in turn, three times, on a 32-core VM, and passed their checks. The host was short of cores in the second round, and at times in the third.

| Interval; proposing by; turns of | The median second's p99, ms | The run's p99, ms | CPU a report, µs | Frames a report, in the first round |
|---|---|---|---|---|
| `470dfff1` | 37.5, 240, 33 | 51, 380, 40 | 17.3, 18.7, 15.7 | 0.042 |
| 16.7; 7; 2 ms | 33, 127, 37 | 35, 276, 521 | 12.1, 16.4, 14.3 | 0.037 |
| **11.1; 7; 2 ms** | 29, 35.5, 29 | 29, 71, 30 | 13.3, 15.7, 13.9 | 0.046 |
| 8.3; 5; 2 ms | 25, 31, 25 | 27, 42, 46 | 15.6, 16.9, 14.8 | 0.057 |
| 11.1; 6; 1 ms | 25, 26, 25 | 26, 33, 38 | 15.2, 15.5, 14.6 | 0.051 |

We took the first that beats the release's wait. It saves 4 ms for about 1 µs, and writes 1% more bytes. The next 4 ms would cost another 1 to 2 µs, and `turn_ms = 1` should give an operator most of that.

## Wrong guesses

- **That writes need gather only until 10 ms.** At 50 reports a second, leaders seldom hear all their receivers, and so propose at 7. Syncs a report rose from 0.40 to 1.52,
  which the budgets caught. Writes again gather for a fifth of the interval.
- **That load can be measured by what is saved.** With syncs of 1.2 s most ticks save nothing, so servers took themselves for idle, and sent 14% more bytes
  than usual. Load now counts datagrams.
- **That moving the tick changes nothing.** A choked link's verdict was due exactly four ticks after one, so a few milliseconds of jitter could put it off by a fifth. It took 0.7 to
  0.9 s over ten seeds before, and now takes 0.7 in all.

## Not built

| Option | Why not |
|---|---|
| Feed the two farthest followers once a tick | At 15 batches a second it spares those two a third of their writes, which we reckon at 2 to 3 µs. Every commit would then wait for the slowest of three disks |
| Leave three servers of a site of eight with no replica | [It saves a quarter](one-log-a-site.md), but nobody would watch them |
| Intervals of 60 ms | Two ticks of three would then take turns of their own, so it has as many turns as 50 ms |
| Slower heartbeats when idle | Heartbeats are most of an idle server's 59 frames and 66 wake-ups a second, but failover is timed by them |
