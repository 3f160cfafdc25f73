# Followers keep no sessions

**Problem.** `fleet.toml` had seconds with a p99 of 90 to 150 ms among others of 35, and we had blamed the disk. Then we logged every turn and
every sync over 10 ms. Syncs seldom passed 25 ms, but the thirty longest turns took 49 to 80 ms, and **each of them had made a cut**. The loop was
encoding a busy shard's 267,000 sessions into 12 MB of fresh memory. A shard's five replicas cut at the same entry, so no majority was left to hide it.

Looking sessions up was also the largest item in the profile, and four of a report's five lookups were by followers, which never use the answer.

Figures are µs of CPU a report, all five copies together, from 10 s profiles of `fleet.toml` on a shared machine. Its total was 15 to 18 µs and
varied by 10% between runs, so read the lines and not the sums.

| | Sessions, on the loop | The cut's own work | p99, ms |
|---|---|---|---|
| The standard map on all five, `98795b3` | 1.6 | 0.6 | 87, 92 |
| A table of our own on all five, a cache line a session | 1.7 | 0.7 | 79 |
| Followers leave them to the cut, which sorts, `34cdcd5` | 0.3 | 2.3 | 45 |
| and prefetches, `b2d4199` | 0.2 | 1.7 | 43 |
| **Leaders sort each entry, and the cut merges, `69e0e3a`** | 0.2 | 1.9 | 48 |

**Choice.** A checkpoint holds the *roll*, every session in order of id. A cut sorts its reports by session anyway, so one pass on a disk thread
now writes both the segment and the next roll. An entry's header counts its reports, so a follower's loop reads nothing else. Only a leader has a
table, built from the roll and the entries since when it is elected. On a quiet VM whose memory had been touched beforehand the stall had been much shorter, and a typical
second's p99 went only from 36 ms to 32.

**What it costs.** A new leader must build its table first. That did not show in a failover, which routes dominate: the worst second of a power loss
in `surge.toml` was 1.43 s before and 1.41 s after. A replica keeps the table until the next cut even if it loses the lead, so that a slow machine
cannot lose every election by building it. And a follower now notices an entry that cannot follow the last only when it cuts it, which is still before
anything is written from it.

## Wrong guesses

- **That it would save a tenth of the CPU.** It moved most of the work instead. The running hash has to be worked out somewhere, and the cut meets each record
  cold, where the loop had met it warm. What it bought was the wait, and 50 MiB.
- **That a better table would do.** It changed nothing while all five looked up and the loop still encoded. We kept it for leaders, where it can be prefetched.
- **That sorted entries would make the cut cheap.** Nearly half of the sorting cut's time was spent at its prefetch instruction, which we took for TLB misses. A merge of
  sorted entries touches only a few hundred pages at a time, but it is no quicker: the cut sleeps between row groups to spare the disk, and wakes with every entry cold.
  Sorting *and* prefetching over sorted entries took 2.0. All three are within the noise. We kept the merge, which needs no list of every record.
- **Link-time optimisation** gave 10.9 µs against 11.1, one run each on a quiet VM, and a build three times as long. A longer delay before the allocator returns memory gave 10.8.
  We took neither.

Putting each report's resulting hash in the log would spare followers 0.3 µs, and add 6% to every byte sent and written. That was only reasoned about.
