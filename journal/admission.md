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

## What is left

- A vehicle that reports ten times a second fills a packet soon after one refusal, and then queues with the backlogs. In the simulated surge, counting those, others' worst second was
  2.7 to 4.3 s while this was being built. As it stands, it is over 11 s on one seed of four, and at most 1.1 s at the start of the other three. The test leaves them out.
  Ranking sessions by their recent use would tell them apart.
- A leader sees its own server's memory, and not its followers'.
- A router's probes share the vehicles' socket. On a machine that was very short of CPU, the router found a shedding server silent for 1.2 s, and moved its vehicles, though
  the server never called itself unhealthy.
- Handshakes and background work keep their own bounds. A hello that finds no place still gets silence, since only a finished handshake can carry a time to retry.
- Reading peers first, and not counting silence while behind, have no test or measurement of their own.
