# What one server carries, measured on a quiet machine

**A report costs 1.19 times what it did in 0.3.0, against an aim of 0.7, and a step to twice the load still costs seconds.** Reboots amid a death met their aims in one run each, and a four-core server saved the target's 200,000 reports a second, though too slowly.

## Method

Release builds ran on a 32-core AMD EPYC virtual machine that ran nothing else, with disks on a tmpfs. These are all the runs, and every one passed every check. Only summaries were kept.
`fleet`, the steps and `busiest-server` are of `776beb51`, and the rest of `16c0396b`. The lab was today's, and `--previous` gave it 0.3.0's servers (`c0e8f559`).

## CPU a report

This is `fleet.toml` cut to 25 s, with `segmentation_offload = false` and an audit of 0.5%. The releases ran alternately, each with its own firmware's timing.

| | 0.3.0 | `776beb51` |
|---|---|---|
| CPU a report, µs | 19.1, 18.0, 17.7 | 21.6, 21.4, 21.4 |
| The whole run's p99, ms | 39, 29, 29 | 620, 47, 31 |
| The worst second's | 87, 57, 104 | 967, 67, 39 |
| Packets a report | 1.000 each | 1.138, 1.003, 1.004 |
| The largest server, MiB | 597, 598, 601 | 701, 695, 717 |
| Seconds that our cores waited for the host's | 212, 7, 1 | 1, 4, 1 |

In the first new run the driver was 175 ms late at p99 and its router dropped 24,000 datagrams, though the host was not short. That fits [early copies prolonging a stall](bug-3682-early-copies-prolong-a-stall.md), but we did not trace it.
No setting holds the batches to a p99 of 50 ms, so the newer servers ran by their own rule, which gave 31 ms in a typical second. [The profile](peers-beside-the-loop.md#the-profile-beside-the-roofline) is flat, and we did not find the extra 3.4 µs.

## Steps and an overload

`testing/ceiling 100 100 200 200 200 250 300 350 400 450 450 450 100 100 100 100` ran once for each release. **Both had this release's firmware,** whose copies may cost 0.3.0's servers more than their own firmware would.
A cell gives the thousands of acks in a typical second, and then the typical and the worst second's p99 in ms.

| Thousands offered, for 4 s each | 0.3.0 | `776beb51` |
|---|---|---|
| 100, the second step | 100; 25, 41 | 100; 44, 70 |
| 200 | 154; 6,193, 6,947 | 154; 4,424, 4,522 |
| 200 | 248; 3,129, 4,751 | 255; 1,286, 3,047 |
| 200 | 202; 81, 594 | 199; 112, 119 |
| 250 | 213; 2,671, 6,750 | 250; 131, 144 |
| 300 | 248; 6,947, 7,242 | 298; 129, 155 |
| 350 | 386; 6,062, 7,766 | 211; 6,521, 6,783 |
| 400 | 276; 15,532, 15,729 | 435; 3,113, 4,948 |
| 450 | 421; 13,369, 14,352 | 510; 3,047, 3,867 |
| 450 | 433; 9,830, 11,469 | 402; 6,193, 6,357 |
| 450 | 413; 6,259, 8,192 | 443; 3,539, 5,341 |
| 100 | 440; 2,277, 4,260 | 160; 92, 2,818 |
| 100 | 101; 36, 651 | 100; 53, 68 |

- **The step to 200,000 collapsed for 8 s, though the same server then held 300,000.** [Dropping early copies](bug-3681-early-copies-filled-one-server.md) has not ended that. Its readers and senders did about twice the work of a calm 200,000.
- **1.4 times 0.3.0's ceiling is not shown.** The steps put the ratio between 1.2 and 1.75, in one run. With its own firmware [0.3.0 held 250,000](why-the-ceiling-collapsed.md#the-trace).
- At 450,000 acks stayed above the 300,000 that it can give promptly, since refused vehicles come back with fuller packets. But they fell to 211,000 on the way. Waits were normal within 4 s of the end.

## The other workloads, once each

| Workload | Result |
|---|---|
| `busiest-server` | It saved all 200,000 a second on 2.5 to 2.7 of its four cores, in 2,366 MiB. The p99 was 228 ms, and 255 in the worst second, against an aim of 150. None of 401,000 queries failed. It followed no other shard, as a real one would |
| `parked-nation` | The worst second was 586 ms for the death, 561 for the dark site and 594 as that returned. Vehicles that lost their receiver had 893 and 905. Of the queries, 0.32% failed. [Bug 3035](bug-3035-a-collapse-outlasted-its-cause.md) asks for five runs, and we had time for one |
| `reboots-and-a-death` | The worst second was 258 ms, and 387 for those that lost their receiver. The reboots alone left it under 100 ms |
| `reading-through-faults` | 12,136 of 1,671,618 queries failed, which is 0.73%, against an aim of 0.1%. 5,638 fell in the dark site's first two seconds, and thousands more in the rebuild. Reports' worst second was 266 ms |

Of those failed queries, 5,081 were shed as overload. Another 7,043 were refusals that named the driver's one credential. Our summary cut that message short, but it fits the limit of 2,048 connections for each key, which many readers would not share.
