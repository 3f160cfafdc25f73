# What a report costs

**Problem.** A report's CPU had risen in every release: 10, 13, 14 and then 18 µs, against a guessed floor of 5.5. We aimed to halve it, and **missed: it fell by 18%.**

| The median and the range of three runs | `470dfff1` | `260ca05b` | Aim |
|---|---|---|---|
| `fleet.toml`: CPU a report, µs | 17.0, from 17.0 to 18.9 | 14.0, from 13.3 to 14.0 | half |
| Its p99, ms | 36, from 35 to 46 | 34, from 32 to 35 | no worse |
| Its bytes written for each byte of payload | 10.9 | 10.05 | 9.3 |
| `share.toml`: CPU a report, µs | 72, from 71 to 75 | 63, from 63 to 64 | 0.4 times |
| Its p99, ms | 86, from 85 to 87 | 88, from 78 to 91 | no worse |
| Its frames a report | 0.61 | 0.15 | |
| An idle server, % of a core | 1.00, from 0.98 to 1.06 | 0.66, from 0.61 to 0.72 | half |

All passed their checks. Flow control and striped links came later, and are in none of these figures.

- `fleet.toml` was cut to 25 s and an audit of 0.01, and ran alternately on a quiet 32-core VM. So short a run writes more than the whole one, which gave 10.4 at `470dfff1`.
- `share.toml` was cut to 15 s, and ran alternately on a shared machine. The fall in frames is mostly from gathering a site's shards on five servers. We cannot say why its CPU fell so
  much less than its frames did. One later run of the same binary, on a busier machine, gave 47 µs and a p99 of 115 ms.
- The idle groups had 20 servers in 5 sites 6 to 12 ms apart, and ran side by side on that shared machine. They lacked only the allowance for congestion, below.

## Each change by itself

*Profile* is the samples in the functions concerned, from one run of each build, side by side: 5 servers, 100,000 vehicles and 50,000 reports/s for 30 s, on a tmpfs. In all it took 17.8 and 14.9 µs a report.

| Change | Before | After | From |
|---|---|---|---|
| Followers' numbering in one pass | 2.3 µs a report | 0.2 | Profile |
| Sixteen running hashes at once | 0.78 µs a report | 0.43 | Profile. Alone, a hash took 150 ns, and then 76 |
| A key's public half worked out once | 196 µs a handshake | 164 | Profile |
| The ready set | Idle, 1.00% of a core | 0.86 | A build whose replies did not yet wait. It also had the rest after a tick, which saved few wake-ups: 102 a second, and then 93 |
| Replies to heartbeats share frames | Idle, 0.86% and 93 wake-ups a second | 0.66, and 54 | The same groups |
| | Idle, 85 turns and 89 frames a second | 59, and 55 | The simulation, which has no rests |
| Zeros only under a log of small writes | 1,287 bytes a report | 1,182 | `fleet.toml`. No other change here bears on bytes |

The rest after a tick was not measured alone.

**Numbering.** Each follower read an entry three times, and looked each session up twice. It now checks and counts in one pass, over 16-byte slots that are fetched 64 at a time.
After an entry that is refused, or not taken, the table is dropped and built again. An undo log would be quicker then, but only a thief or a fault gets there, and a thief
could already force a rebuild by overruling its own entries. [Bug 145](bug-145-a-false-entry-stops-servers.md)'s tests pass unchanged.

**Hashing.** To log each hash would add 16 bytes to five logs. To send them at each flush would have followers believe their leader. So all five still hash, in the lanes of AVX-512, and
any other processor does as before. That is our own SHA-256, of no secret, and a test holds it to the library's. With its rounds left as a loop it took 90 ns.

**The ready set.** An idle profile is flat, which we take for cold caches at each wake-up. Proofs are still compared in every turn: that was 0.6% of an idle server's loop, and safety rests on it.

**Heartbeats.** A follower cannot know whether a read waits for its reply, so the leader says so, by a new kind of section under group version 2. An idle shard's lease is up to 100 ms older for it.

## Wrong guesses

- **That replies should never wait while a relay may be needed.** A follower hears only from its leader, so it always thinks that one may be. Nothing was saved, and only the new budgets in the simulation showed it.
- **That a leader whose replies are late should ask for them at once.** Congestion then added 29% more frames, which `late_frames_make_few_more_frames_and_move_little` caught. A leader now allows for up to three ticks of it.
- **That the build's settings would help.** Fat LTO with one unit of code generation gave 16.5 µs against 16.5 and 16.1 at 50,000 reports/s, and 43 against 47 in `share.toml`. Those are single runs
  on a busy machine, and show nothing, so the settings stay. Profile-guided optimisation was not tried.

## What was left

The profile's largest items are now the kernel's zeroing of fresh memory (1.9 µs, though so short a run is still growing), waking (1.2), copies on the loop (0.5), a flush's merge (0.5) and
the allocator (0.3). The log's thread takes 1.7, even on a tmpfs. Pings and probes are still answered at once, which wakes idle servers.

Not measured: `triple.toml`, CPU without segmentation offload, and bytes between sites. Far followers are not fed lazily.

## A second attempt

**A server's real share now costs about half of what it did. `fleet.toml` stands where it stood,** at 0.81 times against 0.82. Flow control, commands, packed reports and reports' times of making
were all added between the two timings, and we did not time what they cost.

| The median and the range of three runs | `470dfff1` | `cba40fb2` | Aim | |
|---|---|---|---|---|
| `fleet.toml`: CPU a report, µs | 17.6, from 16.1 to 21.1 | 14.3, from 13.3 to 14.5 | half | **Missed:** 0.81 times |
| Its p99, ms | 36, from 33 to 72 | 39, from 36 to 41 | no worse | **Missed** by the median |
| Its bytes written for each byte of payload | 10.96 | 10.08 | 9.3 | **Missed** |
| `share.toml`: CPU a report, µs | 60.9, from 60.2 to 63.6 | 32.5, from 31.2 to 32.8 | 0.4 times | **Missed:** 0.53 times |
| Its median wait, ms | 52, from 51 to 52 | 50 each time | | |
| Its p99, ms | 81, from 79 to 83 | 83, from 83 to 84 | no worse | **Missed** |
| Its frames a report | 0.61 | 0.10 | | |
| Its bytes written for each byte of payload | 16.9 | 11.7 | | |
| `idle.toml`: % of a core | 1.06, from 1.04 to 1.08 | 0.69, from 0.66 to 0.70 | half | **Missed:** 0.65 times |

Release builds ran alternately on a 32-core AMD EPYC VM, with one shared disk, and with the lab of `cba40fb2`. Every run passed its checks.
`fleet.toml` was cut to 25 s and an audit of 0.01, `share.toml` to 15 s, and `idle.toml` to 22 s.

```text
target/release/wrenfield-lab drill fleet.toml --out o --drop-record    # for the old servers, add --previous OLD/wrenfield
```

Two more ran once each, for `cba40fb2` alone, while the VM's host was short of cores at times.

- With `segmentation_offload = false`, and `perf` attached, `fleet.toml` cost 20.8 µs a report, with a p99 of 62 ms. `470dfff1` has no such setting.
- `triple.toml`, cut to 15 s on a tmpfs, lost nothing, but had **a p99 of 10 s, against an aim of 60 ms**. The driver itself was 2.8 s behind, so the machine had run out of cores.
  An earlier release gave 99 to 241 ms on other hosts, and this run cannot say whether the servers have got worse.

We began with a profile of `d9fcd7c4`: five servers at 100,000 reports a second, on a disk, and an Intel processor. It had 14.0 µs a report: reading and opening datagrams 2.1, admitting them 0.7,
judging 1.0, sealing and sending 0.75, TLS and TCP 1.4, the log 1.3, and flushes 2.7. Copies, in some twenty places, were 1.4 of the whole. No other function had more than 0.85.

| Change | What it could save, from that profile | Measured alone |
|---|---|---|
| [Longer batches, with fewer timers](batches-without-timers.md) | Events, which are three quarters of `share.toml` | About 4.5 µs in `share.toml`. No gain showed at `fleet.toml`'s rate |
| A flush merges sorted slices, and uses no heap | 0.4 µs | No |
| Freed memory is kept for a minute | 0.1 µs. On a server with 830,000 sessions, zeroing for flushes was 8.5% of its CPU | No |
| Integers are encoded with no `memcpy`, and batches' buffers are sized once | 0.4 µs | No |
| Pending packets are prefetched, and chained apart from their slots | 0.15 µs, and 6.7% of a swamped server's loop | No |

So **none of the last four is shown to gain anything.** Our attempts to time them met a machine that was overloaded.

| Wrong guess, or not built | Why |
|---|---|
| That zeroing fresh memory cost 1.9 µs | That was on a tmpfs. On a disk it was under 0.2 |
| That 16.7 ms would pay at `fleet.toml`'s rate | Frames fell only from 0.041 to 0.037 a report, and the p99 rose. 12.5 ms may be the better trade, and was not timed with the new rules |
| Receive with GRO behind a router | It might save 0.7 µs, but the router pads datagrams to one size only on loopback. So only a benchmark would gain |
| Our own AES-GCM-SIV, several packets at once | It might save 0.5 µs, but would be our own code for secrets |
| A profile-guided build, and fat LTO | Their builds ran out of time, so neither was measured. The third attempt has both |

Bytes between sites were not worked on, and nor were the commands that users call.

## A third attempt

**It found no large item, and saved 0.25 to 0.45 µs in flushes, which whole runs are too noisy to show.** The aims for CPU stay missed. `triple.toml` has not got worse.

| Three runs each, in turn | `0528ef5` | `470dfff1` | Now | Aim | |
|---|---|---|---|---|---|
| The whole of `fleet.toml`: CPU a report, µs | 28.6, 27.7, 26.9 | 17.0, 17.3, 16.4 | 13.5, 14.6, 14.4 | half | **Missed:** 0.85 times |
| Its p99, ms | 22,315, 4,276, 6,210 | 33, 34, 33 | 39, 45, 39 | no worse | **Missed** |
| Its worst second's p99, ms | 32,113, 8,585, 11,796 | 45, 48, 55 | 133, 140, 70 | | Worse |
| Its bytes written for each byte of payload | | 10.40, 10.39, 10.38 | 9.98, 9.99, 9.98 | 9.3 | **Missed** |
| Its peak memory, MiB | 600, 434, 416 | 691, 693, 700 | 661, 649, 678 | | |
| `share.toml` for 15 s: CPU a report, µs | | 71.4, 61.5, 71.6 | 34.1, 31.2, 36.2 | 0.4 times | **Missed:** 0.48 times |
| Its p99, ms | | 79, 81, 87 | 83, 83, 84 | no worse | **Missed** by the median |
| `idle.toml` for 22 s, side by side: % of a core | | 1.16, 1.23, 1.25 | 0.77, 0.80, 0.84 | half | **Missed:** 0.65 times |

These are release builds on 32-core AMD EPYC VMs with one disk, and every run passed its checks. `fleet.toml` is of `0c5cc1b8`, and each commit had its own driver. The host was short of cores at times,
most of all during the two older commits' turns. The other rows are of `8eb7366b` before a rebase, with its driver for both. `0c5cc1b8` alone gave 31.2 to 33.0 µs in `share.toml`, and 0.70 to 0.72% when idle.

**`fleet.toml`'s wait has got worse.** Shorter runs had left that in doubt, since their ranges overlapped. Batches of 16.7 ms in place of 12.5 would explain 4 ms of the p99. We have not found what makes the worst seconds.

With [90 batches a second](batches-without-timers.md#a-busy-servers-interval), `5e5d74f6` was timed in the same way. Every run passed its checks. The host was far short of cores in the first round.

| The whole of `fleet.toml` | `0528ef5` | `470dfff1` | `5e5d74f6` |
|---|---|---|---|
| CPU a report, µs | 24.7, 25.9, 27.3 | 31.3, 16.2, 16.0 | 27.9, 14.5, 15.5 |
| p99, ms | 1,782, 1,234, 751 | 2,245, 32, 32 | 1,156, 29, 29 |
| The worst second's p99, ms | 4,817, 2,851, 2,114 | 4,325, 55, 41 | 2,490, 71, 97 |

So the p99 is now the better, at the price of about half of the saving in CPU. The worst second is still worse. In both quiet runs it was the first.

### Where a report's CPU goes

These are shares of the servers' samples at `93c92401`, on a busy Intel machine with no cycle counters. *Dense* is six servers that were offered 150,000 reports a second, on a disk. They were
short of cores, so their batches were larger than usual. The `share.toml` profile ended before any flush.

| % of the servers' CPU | Dense, of 12.6 µs | `share.toml`, of 31.8 µs | Idle |
|---|---|---|---|
| Receiving datagrams, in the kernel | 6 | 4 | 1 |
| Opening them | 8 | 4 | |
| Admitting them | 4 | 3 | |
| Peers' frames and the turn's end: judging, Raft, numbering, indexing, ticks | 22 | 32 | 44 |
| TLS and TCP | 10 | 16 | 23 |
| Sealing and sending replies | 4 | 4 | 2 |
| The log | 8 | 18 | 2 |
| Flushes: hashing | 6 | | |
| Flushes: merging, Parquet, parity, writing | 21 | | |
| Checkpoints | 3 | | |
| Sleeping and waking | 1 | 5 | 10 |
| The rest | 7 | 14 | 18 |

In the dense profile, copies were 11% in all, in some twenty places. Outside flushes and copies, no function had 3%. No function of an idle server had 4%.

### Flushes

A small program merged and hashed flushes of 259,000 reports from cold memory, and copied out a third of them. Each figure is the median of 24 flushes, in ns of CPU a report on one replica.
The builds ran in turn on a busy machine, three times in each of two sittings. Each row includes those above it.

| | 4,000 sessions | 250,000 sessions |
|---|---|---|
| Before | 349, 324, 332 | 370, 391, 357 |
| Records are prefetched again before they are encoded and hashed | 310, 294, 319 | 349, 312, 323 |
| The parser is inlined | 324, 302, 341 | 329, 310, 319 |
| A slice is dealt into spans before it is sorted | 309, 276, 286 | 323, 328, 299 |
| The second sitting: before | 348, 308, 355 | 321, 327, 336 |
| With those three | 270, 303, 279 | 290, 316, 314 |
| All the hash's lanes are padded at once | 314, 291, 271 | 273, 304, 292 |
| A prefetch is always of three lines | 248, 253, 281 | 265, 290, 274 |

Together they save 16 to 27%, or 0.25 to 0.45 µs a report on five replicas. Inlining shows no gain by itself, and the padding's is within the noise. A snapshot is also transposed eight rows at a time now,
which left its share of the profile at 1.25%.

**A wrong guess:** two loads held 3% of all samples, so we expected prefetching to save that and more. It cleared most of both, and flushes' share of a profile did not fall.

### `triple.toml` runs out of the machine

It was cut to 10 s and an audit of 0.002, and ran alternately on a tmpfs of a 32-core AMD EPYC VM, with the newer driver for both. Every run passed its checks. A star marks a run whose cores waited over a minute in all for the host.

| | p99, ms | CPU a report, µs |
|---|---|---|
| `470dfff1` | 6,947 \*, 5,452, 7,168 \* | 19.1, 16.7, 14.3 |
| `93c92401` | 6,210, 152, 259 \* | 15.3, 12.2, 11.8 |
| The same rate from a quarter as many vehicles: `470dfff1` | 2,691, 7,668 \*, 1,828 | 14.8, 14.7, 14.4 |
| With the cheaper flushes | 145, 7,889 \*, 126 | 11.5, 14.4, 11.0 |

In the second row the driver took 8.7 to 10.5 cores, the router 3.7 to 4.3, and the servers 14 to 16.5. Wherever under 2% of the machine was idle the p99 was seconds, and with 11% and 16% idle it was 152 and 259 ms.
So the aim of 60 ms is **missed**, and one machine of this size cannot say what the servers alone would do.

### A vehicle's outbox

The worst gap in what users call was here. `send` made 360,000 reads of its file for 127 lines, and 669,000 for 5,760. Reads took over half of its CPU.

| Cause | Cure |
|---|---|
| A new outbox scans its flash again before its first write, and did so in 343,000 short reads | A file is read by sectors until that write |
| Each ack moved the cursor to the front, so the next report was found by walking past all those in flight | The cursor stays. With 100 in flight, 200 acks had taken 67,752 reads, against 3,368 with two. A test now holds it to twice that. The C library has the same code |

### Not built

| Option | Why not |
|---|---|
| A profile-guided build | The training works, but `rustc` 1.95.0 then dies of SIGSEGV in LLVM's `AsmPrinter`, as it makes the final program. It did so on two machines. [The patch](what-a-report-costs.patch) has the script |
| Fat LTO with one unit of code generation | It gave no program in the eight minutes that we allowed its build, so it is still not timed on a quiet machine |
| Feed far followers lazily | The whole log is 18% of `share.toml`, and this would spare two replicas of five a third of their writes |
| 90 batches a second at `fleet.toml`'s rate | It should take 5 ms off the p99, but adds CPU and bytes, whose aims are missed by more. We chose before the whole runs had shown the p99 to be worse. It has since been [timed and taken](batches-without-timers.md#a-busy-servers-interval) |
| Fewer bytes between sites | `paired` sends three copies of a 128-byte record, which is 384 bytes before any header, ack or heartbeat. 410 would need a relay inside a site |
