# Admission: making overload cost only the excess

## The problem

At `92a87a2`, 10 of 3,000 storms ended with a vehicle still holding reports 15 s after the last fault. All ten had flushes of 4 KiB and syncs of up to 60 ms.
On real processes, `surge.toml` cost other vehicles 8 s. Reading the code and the traces gave five causes.

1. **Relief added work.** A flush was spilled, which is written whole, as soon as two more were behind it. A voter that lagged by two flushes made all five write
   every flush whole. Both triple the files of a disk that is already behind, so it stayed behind with no fault left: a metastable failure.
2. **Backlogs passed an on-off gate,** which shut at two queued flushes. In one trace a vehicle got one packet through, had the next three refused, and waited 0.7 s, again and again.
3. **Three reports counted as a backlog,** so one refusal demoted a vehicle that was keeping up.
4. **Every refusal asked for 500 ms.** By arithmetic, 600,000 refused vehicles then send a million datagrams a second.
5. **A saturated loop had no answer** but the kernel's silent drop, and gave each peer 256 KiB of a turn against 4,096 new datagrams.

[The architecture](../docs/architecture.md#overload) says what was built.

## Disks that have fallen behind

Our first guess was that the gate was the whole cause. A token bucket alone changed nothing: 24 scripted runs drained in 3.3 to 8.8 s with the gate, and 3.3 to 9.0 s with the bucket.
It also let the disk's queue grow deeper, which set off the spills, and a storm that had drained slowly now never became healthy. That is how we found the first cause.

`disks_that_have_fallen_behind_catch_up` in `simulation/tests/overload.rs` has six seeds. These are their times to drain, with the bucket, and each change taken out in turn.

| | Seconds |
|---|---|
| All three changes | 7, 9.5, 8.5, 15, 13.3, 8 |
| Spilling while flushes are queued | 10, 12.8, 61.3, 23.3, 25.3, 16 |
| Whole copies once a voter is two flushes behind, and not nine | 9, 9.5, 24.8, 11.5, 28.3, 11.3 |
| Expiry forces a flush while two are queued | 7, 10, 8.5, 13.5, 15.8, 8 |
| None of the three | The first seed still held 210 reports after 90 s |

The third change shows no gain here. It stays because it bounds the number of small flushes that expiry can queue.

The gate had been evidence too. Without it, five disks that hung on small flushes were called `healthy` until the shard stopped, which one of 150 storms found.
So a queue of flushes still counts in `status`, though it no longer refuses anything.

## A loop that is behind

The simulation's servers can now be given a cost for each packet and report, and a socket that overflows (`simulation/src/capacity.rs`). Reading a packet is taken to be a quarter
of the cost of saving one report. That is an assumption, and the figures below depend on it. Five such servers save 1,250 reports a second in packets of one, and more in full ones.

```mermaid
xychart-beta
    title "Reports saved a second over 15 s. The upper line at the right is without shedding"
    x-axis "Offered, in multiples of capacity" [0.5, 1, 1.5, 2, 3, 4]
    y-axis 0 --> 2500
    line [647, 1263, 1489, 1523, 1569, 1586]
    line [647, 1217, 1644, 1806, 2062, 2195]
```

| One seed each | Shedding, with a waitlist | Shedding, always 500 ms | Silent drops |
|---|---|---|---|
| Saved a second at four times capacity, in three spans of 5 s | 1,487, 1,572, 1,525 | 1,532, 1,586, 1,569 | 1,781, 2,417, 2,498 |
| The last second of that run with a p99 over 300 ms | 72 | 87 | 68 |
| A surge of backlogs: others' worst second, and how many were over 1 s | 1.05 s, 2 | 1.35 s, 2 | 3.2 s, 11 |
| The surge cleared in | 15.5 s | 17 s | 10.8 s |

So shedding has a price. When the whole fleet is behind, silence saves *more*: a drop costs nothing, and nothing favours short packets over full ones. We pay that because
the main job is other vehicles' waits, and because a vehicle cannot tell silence from a narrow path.

- **A larger share for backlogs** (a credit for every two reports, and two for the packet) saved about 1,650 a second at four times capacity, and made others' worst second 1.26 s.
  We went back to the smaller share, which is the one that had been measured on real processes.
- **Letting backlogs earn credit only from other backlogs** did not help others, and saved less.
- **Lowering a rate multiplicatively** was rejected on paper. If refusals alone saturate the loop for two seconds, the rate falls to nothing, and fresh reports pay while it recovers.

`surge.toml` on a tmpfs and a quiet machine, one run each. The second is a draft: it had only the first of the three changes for disks, and shed fresh reports without waiting 500 ms.

| | Before, at `f530b81` | The draft | The aim |
|---|---|---|---|
| Others' worst second | 13.2 s | 2.18 s | 1 s: **missed** |
| The backlog cleared in | 17.1 s | 9.6 s | 15 s |
| Peak memory of a server | 1,122 MiB | 890 MiB | 1 GiB |
| CPU a report | 12.8 µs | 10.1 µs | |
| The driver's own lag, p99 | 484 ms | 416 ms | |

Others' p99 was over 1 s for 15 s before, and for 3 s in the draft. The two seconds in which servers were killed were 1.41 and 1.43 s in both.

## The collapse of `fleet.toml`, and the dip in `triple.toml`

One run of `fleet.toml` in six collapsed in its ninth second, and `triple.toml` dipped in its fourth and never recovered. We suspected the shedder, since the collapse came
with it. To reproduce it we stopped every server with `SIGSTOP`, and recorded each second's counters, the CPU of each thread, and the drops of each socket in `/proc/net/udp`.
All the runs in this section and the next were on a tmpfs, on a machine that other work kept at a load of 60 to 260. Trust the counts more than the times.

**What kept the queue standing was the router.** After a stall of 3 s at `33cea0c`, the servers' loops used half a core or less and their sockets dropped datagrams in one second only. The
router's busiest thread used up to 96% of a core, and its sockets dropped up to 270,000 datagrams or trains a second. Ten seconds later the queue was longer than when the stall ended.

1. The drill gave a workload without faults five router threads, of which the busiest was at 59% in calm. `triple.toml` got eight, for three times the load.
2. A vehicle that hears nothing retries every 2 s at least, so a stalled fleet sends two or three times as many datagrams as a healthy one.
3. A thread's socket held about a second of requests, and vehicles give up after 250 ms. So the router spent its time on copies.
4. Each turn moved one batch of requests and one of replies, though a batch of requests can cause many of replies.

The router now moves replies first, and empties its socket once requests have stood in it for 150 ms. The drill gives it a thread for each 50,000 reports a second, and spreads
the load over them with three times as many sockets. We did not measure these changes apart.

| A third of the fleet on five servers, stopped for 6 s | `33cea0c` | With the router of `afe06fd` |
|---|---|---|
| The router's busiest thread, while the queue cleared | 68 to 100% | 38 to 53% |
| Its sockets' drops, in the worst second | 56,000 | 0 |
| Acks for each report saved, in the worst second but the first | 1.9 | 1.0 |
| From the end of the stall until the p99 was under 300 ms | 7 s | 9 s |

The second run had no idle CPU at all, and its busiest server got about half a core, so its time says little. The whole fleet at `5279ed3`, stopped for 3 s and with cores
to spare, had a p99 of 57 ms from 5 s after the stall. Its worst second was 6.1 s, and the router dropped nothing. The first run had no cores to spare, so the two are not a fair pair.

**What set it off was probably the first flush.** The busiest site's three shards fill their first memtables together, at about the tenth second of `fleet.toml` and the fourth
of `triple.toml`. In a third of `triple.toml` at `5279ed3`, the servers' CPU went from 2.1 cores to 4.9 in that second, while their loops went from 1.8 to 2.0. Later flushes took
it to 4.0 and 3.6. That second had the run's worst p99, 106 ms, and nothing was refused or dropped. On a machine with no cores to spare, the same step is a stall.
An earlier run of it, in which the busiest loop got a quarter of a core, was behind from the start and had a p99 of 24 s.

The simulation has no router, and a stall of every server there cleared before these changes too. It is now a test. A fleet that reports every 5 s is stopped for 6 s, and waits are
normal 9 s later at half of capacity. At two thirds of capacity it takes 27 s, where 12 s would be the least without fuller packets: refusals use up most of what is spare.

## Ranking by recent use

A packet used to be a backlog if it was over half full. That had two costs. A vehicle that reports ten times a second became a backlog after one delay. And when the whole fleet
was behind, the loop spent itself on packets of one report, and refused the full ones. We considered four ways to tell them apart.

- **How far behind the vehicle is.** A fast vehicle that has waited 3 s holds 30 reports, and a van in `surge.toml` holds 20. So depth ranks them the wrong way round.
- **A flag in the packet,** set by the vehicle. It needs no memory and survives a change of route, but it changes the firmware and the wire.
- **Reversing the priorities while fresh reports are being shed.** Once short packets are refused, they stop coming, so nothing says when to reverse them again.
- **An allowance that short packets and refusals earn,** in a table of 256 KiB at the receiver. We built this. Longer packets within it are a third class, which is shed last.

| In the simulation, with and without the allowance | Without | With |
|---|---|---|
| Saved a second at twice capacity, in three spans of 5 s | 1,513, 1,514, 1,448 | 1,688, 2,237, 2,246 |
| At four times capacity | 1,499, 1,513, 1,485 | 1,829, 2,372, 2,309 |
| The last second of that run with a p99 over 300 ms | 63 | 49 |
| A surge, on four seeds: others' worst second, with the fast vehicles counted | 0.8, 3.2, 8.6, 0.9 s | 0.8, 1.7, 1.3, 1.0 s |
| The surge cleared in | 20, 17, 16, 18 s | 18, 18, 17, 17 s |

So shedding now saves about as much as silent drops did: 2,170 a second at four times capacity, against 2,230.

```mermaid
xychart-beta
    title "Reports saved a second over 15 s. The upper line is with the allowance"
    x-axis "Offered, in multiples of capacity" [0.5, 1, 1.5, 2, 3, 4]
    y-axis 0 --> 2500
    line [647, 1263, 1489, 1523, 1569, 1586]
    line [648, 1263, 1817, 2057, 2158, 2207]
```

On real processes we used a short `hotspot.toml`: 300,000 vehicles that send 780,000 reports a second for 10 s. The loop never had a whole core, so rates are for each second of its CPU.

| One run each | Without | With | With, and waits of up to 8 s |
|---|---|---|---|
| Acks for a second of the loop's CPU, during the burst | 284,000 | 387,000 | 411,000 |
| The same, until the queue was gone | 437,000 | 519,000 | 510,000 |
| The share of a core that the loop got | 49% | 53% | 71% |
| The queue was gone at | 41 s | 32 s | 25 s |

These gained too little to keep:

- **Waits of up to 8 s** cut the refusals by two thirds or more while the queue drained, but did not raise the rate for each second of CPU. They would lengthen every recovery.
- **Asking vehicles back at a half or two thirds of the rate of admissions,** with a lower least rate, moved the simulated stall's recovery from 22 s to 25 and 13 s. It took one run of four times capacity from 53 s to 73 and 60.
- **Shedding the third class at 100 ms, or 400,** in place of 200: 2,064 and 2,239 a second at four times capacity, against 2,170. But a socket does not hold 400 ms.
- **Charging that class for the packet, and not for each report:** 2,101.

The simulated servers are so slow that the waitlist's least rate is above theirs. So the simulation says little about times to retry.

A third of `surge.toml`, with only its backlog, ran once at `33cea0c` with cores to spare. Others' worst second was 268 ms, the backlog cleared in 5 s, and memory peaked at 881 MiB.
So the 2.18 s above may have been the whole machine's limit.

## The seconds in which a server is killed

In `surge.toml` routes follow a death after 1 s, and those seconds had a p99 of 1.41 and 1.43 s. This is a model of nothing but the vehicle's timer, with 13% and 25% of vehicles affected.

| Waits between retries | p99 | Packets in 6 s of silence |
|---|---|---|
| From 250 ms, growing by half, as now | 1.40, 1.42 s | 7 |
| Growing by a quarter | 1.13, 1.15 s | 9 |
| 250 ms four times, and then growing by half | 1.15, 1.17 s | 9 |
| Always 50 ms | 0.98, 1.02 s | 107 |

So no usable timer meets the aim of 1 s while routes take 1 s. We kept the timer. A quarter of a second in a failover is not worth 29% more retries in every stall, which are what feed a collapse.

## Probes

A router's probes share the vehicles' socket, so a server that was dropping datagrams could look dead, and its load moved on to the next. A port of their own would have
stopped vouching for the path that vehicles use. Instead, any reply that the router relays now counts as a repeat of the server's last answer to a probe.

## On a quiet machine

One run each at `38950fb`, which has all of the above, on a tmpfs. The driver, the router and 15 servers shared 32 cores.

| | Aim | Measured | |
|---|---|---|---|
| `triple.toml`: p99 | 250 ms | 17 s | **Missed** |
| `surge.toml`: others' worst second, during the backlog | 1 s | 3.0 s | **Missed**, and worse than the draft's 2.2 s |
| When servers are killed | 1 s | 1.40 and 1.43 s | **Missed** |
| The backlog cleared in | 15 s | 10.2 s | Met |
| Peak memory of a server | 1 GiB | 864 MiB | Met |

`triple.toml` was behind from its first second, before any flush, and its driver ran 308 ms late at the median. Its lowest second had 612,000 acks, where it had been 200,000.
The surge's driver ran 363 ms late at the p99, while acks reached 2.6 million a second. A third of each, with the same load on each server, met the aims on the same number of cores, though the surge ran on older code.
So we think that the machine is the limit. That is not shown until the driver runs on other machines, and we have not ruled out that the allowance made the surge worse.

## What is left

- **While its socket overflows, a server wastes work on gaps.** In the short hotspot's burst the kernel dropped 200,000 datagrams a second or more, and a quarter of those that were read
  followed a dropped one. A Gap also makes its vehicle send again at once. Reading faster cures that, and answering Busy in place of Gap might.
- **A hello that finds no place gets silence.** Only a finished handshake can carry a time that the vehicle may believe. One in clear would let anyone who sees a hello put it off, and
  the vehicle's own backoff already reaches 2 s, which is about what the waitlist would say.
- **A leader does not see its followers' memory.** A follower bounds its own, by taking no entries at 14 unwritten flushes (unless its oldest waits only for the entry that marks it durable), and a flush counts as unwritten at the leader until it is durable
  on others. We have not measured a follower with a far slower disk during a surge.
- A vehicle whose route has just moved has no allowance at its new server until it has sent some short packets, or been refused one.
- Reading peers first, and not counting silence while behind, have no test or measurement of their own.
