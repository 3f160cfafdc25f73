# Every run of the fault workloads on real processes

The aims: a pass, the queue back to normal within 15 s of each heal, and acks within 10 s of a blackout's end. The drill's verdict
covers the promises and the drain, **not these times**, so both are given. No run that was judged broke a promise.

All ran on one machine of 32 cores and one disk, beside builds and other runs. *Load* is the load average at a run's start and end. *Lag* is
the p99 of how late the driver made a report, and is the better sign of a starved run. Times that miss an aim are bold.
A commit marked * is that commit's change, built just before it was rebased.

## After the cuts and the beat were reworked

All the runs of these commits passed. At `1bc2dae` they are in [The first version's figures](the-first-version-measured.md#failures-bursts-and-keys): storm twice, with 2,727 and 3,393 handshakes, surge twice, and slow-disk.
At `b3213cd`, one each: disks with a calm p99 of 173 ms, keys with 430 (its link holds 2% of exchanges for 400 ms), and churn. The simulation passed 10,000 seeds there.

## The series before that

At `c026e83`, two drills side by side and no builds (load 18 to 35). All seven passed, and they are all the runs of that commit.

| Workload | Lag, ms | Calm p99, ms | Queue normal after a heal, s | Also |
|---|---|---|---|---|
| storm, three running | 1.2, 1.3, 1.5 | 227, 228, 227 | Each time: partition 2, power loss 10, kills **16** | 3,442, 2,876 and 4,642 handshakes |
| disks | 9 | 370 | 5 and 5 after the blackouts; 6 at most | First acks within 2 s of each blackout |
| keys | 3 | 477 | 8 after the blackout, the slowest | First acks within 5 s |
| churn | 6 | | 11 at most | |
| slow-disk | 1.2 | 130 | 1 | The worst second's p99 was 143 ms |

The 16 s is explained below: the partition, still in force, keeps some shards waiting for 14 of them. The rest of this file is the earlier runs.

## storm.toml

| Commit | Load | Lag, ms | Verdict | Normal after the partition, s | After the flap, s | After the kills, s | Handshakes |
|---|---|---|---|---|---|---|---|
| `0528ef5` | 47, 72 | 2,525 | **Failed**: 1.6 million unacknowledged | **never** | **never** | 1 | 137,015 |
| `badc6c9` | 113, 126 | up to 3,000 | None: interrupted in an audit that had slowed to a crawl | | | | |
| `9698201` | 80, 196 | 259 | Passed | **38** | **19** | **52** | 155,908 |
| `9698201` | 196, 112 | 2,603 | Passed | **61** | **42** | **75** | 128,535 |
| `9698201` | 112, 67 | 132 | Passed | 15 | under 2 | **29** | 141,142 |
| `8a720d1` | 34, 53 | 512 | Passed | 9 | under 2 | **23** | 124,987 |
| `731aa2d`* | 53, 27 | 2 | Passed | 2 | under 2 | **16** | 3,638 |
| `731aa2d`* | 27, 158 | 1,971 | Passed | **39** | **20** | **53** | 81,144 |
| `731aa2d`* | 128, 106 | 911 | Passed | 7 | under 2 | **21** | 27,274 |

The killed servers return 14 s before the partition heals, and until then six shards cannot go on: each has two replicas across the cut and
one that is doubtful. So that column is always the partition's plus 14. (The first row was judged against the run's own usual queue.)

**A wrong guess.** Acks fell to a quarter from the rekey on, and we blamed the handshakes of vehicles that had missed the grace. But the fall
began *before* the grace ended, with no handshake under way. The drill's router had one thread, which we saw at up to 90% of a core, and collecting a key
doubles the datagrams. From `731aa2d` it has eight. The one run since then with cores to spare kept 40,000 acks a second
throughout. The machine also grew quieter at that moment, so the runs do not separate the two causes.

What remains true is that a starved group makes its own trouble worse: collecting takes two acks within 7 s, and a vehicle that misses
them must handshake. Putting a grant, unasked, in any ack that has room would make it one. That was only reasoned about.

## The nastier ones

| Workload | Commit | Load | Lag, ms | Verdict | First acks after each blackout, s | Normal after each, s | Slowest other heal, s |
|---|---|---|---|---|---|---|---|
| disks | `badc6c9` | 113, 148 | 605 | Passed | 3, 4 | **22**, 12 | 2 |
| disks | `9698201` | 203, 307 | 5,439 | Passed | **about 20**, 5 | **124**, **75** | **97** |
| disks | `8a720d1` | 93, 58 | 798 | Passed | 3, 3 | **19**, 5 | under 2 |
| disks | `731aa2d`* | 58, 29 | 13 | Passed | 2, 2 | 5, 5 | under 2 |
| keys | `badc6c9` | 148, 97 | 6 | Passed | 5 | 8 | 6 |
| keys | `9698201` | 307, 168 | 1,433 | Passed | 6 | **20** | **18** |
| keys | `8a720d1` | 58, 102 | 135 | Passed | 5 | **17** | 15 |
| keys | `731aa2d`* | 29, 168 | 429 | Passed | 5 | **16** | 14 |
| keys | `731aa2d`* | 197, 105 | 9 | Passed | 3 | 7 | 5 |
| churn | `8f68a6e`* | 122, 67 | 7 | Passed | | | 11 |
| churn | `9698201` | 168, 93 | 9 | Passed | | | 12 |
| churn | `8a720d1` | 102, 58 | 10 | Passed | | | 12 |
| rebuild | `8f68a6e`* | 122, 64 | 10 | Passed | 3 | 6 | under 2 |
| rebuild | `731aa2d`* | 168, 172 | 6 | Passed | 3 | 5 | under 2 |

The slow disks that end inside the first blackout of `disks.toml` are counted with it. Every run with a lag under 100 ms met both times, and every run above that missed
one. A blackout costs each vehicle one handshake and no more (100,040 for two, among 50,020 vehicles), so eras that merge at a
start do no harm; but that is about 13 core-seconds, at the driver and the servers together. In the most starved run nearly all queries timed out too.
The second `rebuild.toml` logged six copies of a shard's checkpoint and segments: to the wiped, the rolled-back, the paused and the added server.

Before these, on earlier commits and as starved a machine, `keys.toml` once failed with 286,299 reports unacknowledged, and the queue took 10, 14 and
20 s after three blackouts, and 19 s after a partition in `churn.toml`. That failure has not recurred, and starvation is the only cause that we found.

## overload.toml: 40,000 reports a second become 600,000

| Commit | Load | Verdict | Acks a second meanwhile | Told to retry | Peak memory, MiB | Normal after, s |
|---|---|---|---|---|---|---|
| `8f68a6e`* | 67, 126 | Passed | 40,000, then 119,000 to 269,000 | not counted yet | 418 | **25** |
| `6f02791` and the count | 55, 82 | Passed | 62,000, rising to 249,000 to 518,000 | 112,989 | 386 | 15 |

A leader refuses when its log falls behind. When a server's loop cannot even read its socket, the kernel drops datagrams and the vehicles back off
untold. We left that: a refusal must be opened and sealed, so it would take CPU from the reports that can be saved. That too was only reasoned about.

## slow-disk.toml: one disk's syncs take 200 ms longer from second 10 to 50

| Commit | Load | Verdict | Seconds with p99 over 250 ms | Worst second's p99, ms |
|---|---|---|---|---|
| `8f68a6e`* | 64, 127 | Passed | **12 to the end** | 1,032 |
| `6f02791` and the count | 82, 106 | Passed | **37 to the end** | 553 |
| `9698201` | 80, 203 | Passed | **all, from before the fault** | 7,078 |
| `8a720d1` | 67, 34 | Passed | none | 175 |

The bad seconds neither begin nor end with the fault. During the third run a probe found no idle core, and syncs of up to 300 ms on the
disk that *all* the servers share. During the fourth it mostly found half the cores idle and syncs under 5 ms, and p99 went from 125 to 130 ms.
Nothing was changed for it: a commit never waits for the leader's own disk.
