# Bulk on credit

## The problem

The group was fast in calm, and collapsed when anything else wanted its links. With 50 Mbit/s a site, a backlog of 1.4 million reports made other vehicles wait
for a minute, and so did the rebuilding of one disk. Overload control had nine mechanisms, and all of them watched one thread or memory. Three things then fed the collapse:
a packet was forgotten after 3 s, each retry crossed the links again, and a full link was taken for a slow server.

## The options

| Option | Why not |
|---|---|
| One budget of bytes a second for each server, cut by its worst resource | Which link? By the worst, one slow neighbour stops all bulk. By the median, a narrow link to one site is missed |
| Tokens for each follower at the leader, as in CockroachDB | The backlog has crossed a link before it is refused, and a fixed number of tokens is a rate |
| Credits that leaders hand to receivers, as in Breakwater | It needs a message and a table at each leader, and nothing works while versions are mixed |
| **A window at each sender, sized by its own round trips** | Chosen. Only this one was built |

The time from a batch to its verdicts is what a fresh report waits, so a receiver can hold that very figure to a target. The same controller (`types/src/credit.rs`) serves
a follower that is catching up, and copies of history. It is a relative of Vegas and Swift. A verdict does not wait for the two slowest followers or for flushes, so the leader reports those as a lag.

It replaced the classifier's allowances, the backlogs' share, two of the shedder's three lanes, and the leader's token bucket.

## What it gives

`surge.toml`, cut to its 12 million backlogged reports and 36 s. Release builds on a quiet 32-core machine, alternately, three times each. Both had the mended driver.

| | `fb4886eb` | With credit, before the last tuning below |
|---|---|---|
| Other vehicles' worst second, ms | 2,916; 1,925; 7,078 | 643; 545; 627 |
| Cleared in, s | 11.0; 24.4; 23.4 | 14.7; 19.3; 12.5 |
| Peak memory of a server, MiB | 937; 960; 986 | 883; 805; 912 |

The host was short of cores in the second pair of runs, and in the third of `fb4886eb`. The worst second was always one of the surge's first three, in which the drill's router dropped over 100,000 datagrams.

These ran once each, with a development build, on a machine whose load was over 100.

| | At 470dfff1 | With credit |
|---|---|---|
| `wan-backlog`: others' worst second; cleared in | 64 s; 315 s | 553 ms; 72 s |
| `backlog-on-finite-links` | Minutes; never | 516 ms; 128 s |
| `wan-rebuild`: the worst second, which is the crash's own | 40 to 71 s | 1.6 s |
| `all-disks-slow` | 27 s | 21 s, before the last row below |

Both runs with backlogs still failed their final audit, whose reads timed out: [bug 389](bug-389-large-reads-fill-narrow-links.md).

## Against the previous release

The servers of `470dfff1` and `370827d1` ran alternately, three times each, by [this method](earlier-figures.md#narrow-links-loss-and-slow-disks). These are all the runs, in order.
`370827d1` lacks the later fixes to trimmed retries (`2b3ffa0b`, `33279a13`, `f6dd5b33`), which may change `all-disks-slow`.

A wait is the worst second's p99 of vehicles with no backlog, in ms. A fault's row covers the reports that fell due from its start until the next fault's, so a long wait may have met the next fault too.

| Workload | Figure | `470dfff1` | `370827d1` |
|---|---|---|---|
| `backlog-on-finite-links` | Wait | 138,412; 138,864; 138,812 | 557; 549; 520 |
| | Seconds over 500 ms | 80; 80; 80 | 5; 4; 2 |
| | Cleared in, s | Never: 654,340; 870,778; 932,387 reports were left | 118; 123; 118 |
| | Lowest acks a second | 1,062; 5; 341 | 7,442; 7,477; 7,469 |
| | Failures of `read_back` | 519; 158; 279 | 840; 971; 764 |
| | Failures of `all_acknowledged` | 9,880; 10,837; 14,046 | None |
| `wan-backlog` | Wait | 62,390; 48,497; 61,080 | 606; 432; 365 |
| | Seconds over 500 ms | 80; 80; 80 | 1; 0; 0 |
| | Cleared in, s | 138; 126; 130 | 77; 74; 71 |
| | Lowest acks a second | 726; 993; 1,903 | 7,458; 7,495; 7,479 |
| | Failures of `read_back` | 893; 731; 788 | 989; 946; 979 |
| `wan-rebuild`, never judged | Lowest acks a second, over 2 s | 407; 51; 1,491 | 7,508; 7,122; 7,508 |
| | Most reports queued, sampled every 2 s | 97,886; 83,501; 45,747 | 2,370; 5,124; 2,412 |
| `wan-steady-loss` | Wait: one site loses 3% | 733; 1,212; 655 | 358; 297; 315 |
| | All lose 2% | 67,515; 64,487; 63,701 | 220; 234; 344 |
| | Lowest acks a second | 0; 0; 0 | 7,813; 7,779; 7,782 |
| `wan-loss` | Wait: 0.5% | 190; 186; 184 | 194; 185; 188 |
| | 2% | 64,487; 56,099; 69,730 | 217; 233; 217 |
| | 5% | 42,205; 42,205; 49,545 | 453; 758; 455 |
| | Lowest acks a second | 0; 0; 0 | 7,751; 7,670; 7,678 |
| `all-disks-slow` | Wait: syncs of 0.3 s | 3,359; 3,293; 3,310 | 3,228; 3,228; 3,211 |
| | 0.7 s | 27,525; 27,525; 27,525 | 4,456; 4,456; 4,456 |
| | 1.2 s | 25,952; 25,821; 25,811 | 13,369; 13,369; 13,369 |
| | Lowest acks a second | 0; 0; 0 | 0; 0; 0 |
| `gray` | Wait: 300 ms late | 778; 885; 766 | 872; 782; 774 |
| | 2 Mbit/s | 1,393; 1,434; 1,450 | 1,442; 1,434; 1,425 |
| | Syncs of 800 ms | 477; 485; 205 | 197; 181; 197 |
| | Frozen for 400 ms in each second | 475; 463; 483 | 438; **1,212; 1,384** |
| | Lowest acks a second | 11,400; 11,458; 11,493 | 11,478; 11,436; 11,438 |
| `outages` | Wait: a restart | 245; 248; 231 | 166; 247; 274 |
| | A crash | 379; 381; 381 | 381; 379; 385 |
| | A pause | 1,262; 844; 1,229 | 807; 844; 885 |
| | A site cut off | 1,483; 1,180; 1,180 | 958; 983; 995 |
| | One server away, and then two crash | 1,655; 1,630; 1,679 | **2,507**; 1,712; **2,507** |
| | Lowest acks a second | 40,661; 40,813; 40,601 | 40,870; 40,682; 41,046 |
| `region-lost` | Wait | 62,128; 62,128; 62,128 | 1,712; 1,737; 1,671 |
| | From the sites' return | 2,114; 2,195; 2,130 | 226; 223; 227 |
| | Lowest acks a second | 1,618; 1,611; 1,633 | 3,374; 3,329; 3,402 |

- **Both backlog workloads failed in every run,** and more reads failed than before. Each run's first failure was an error in the final audit, as in [bug 389](bug-389-large-reads-fill-narrow-links.md). We did not read the rest.
- **`wan-rebuild` has no waits and no verdict.** All six runs played to the end and finished their audit, but the limit of 295 s stopped them while they were compacting or reading the disks. Its figures are from the progress lines.
- The other six workloads passed in every run. `power-cut-amid-maintenance` lasts 400 s, and was not run.
- **`all-disks-slow` still has a second with no ack** at each of its three steps. A sudden rise in the time to commit would leave one by itself. We did not record how long the gaps were.
- **Two faults were worse in two runs of three:** the last of `gray`, and the last of `outages`. We do not know why. The commits differ in much besides credit, such as the stripes that carry loss and the zones that outlast a region.
- The old servers cleared `wan-backlog` in 130 s here, and not the 315 s above, which was measured with another driver and other links.

After the handshakes, at most 17 of the 32 cores were busy, by means over 20 s. The driver's lag had a p99 of 1 to 2 ms, or 56 to 103 ms with a backlog. The links' own lag was at most 18 ms, with no overrun.
The VM's cores waited for the host's for 3, 30 and 7 s in the old runs, and for 28, 137 and 80 s in the new, of about 3,700 s used. So the new code had the busier host.

## Each change by itself

Unless a workload is named, these are from the simulation: 1,000 vehicles on ten servers, of which 100 bring 1,500 reports, with 400 kB/s a site.

| Change | Without | With |
|---|---|---|
| Credit may fall below one packet, and grows by a part of one | At 150 kB/s, not cleared in 300 s | At 200 kB/s, cleared in 26 s, and others waited 270 ms |
| A server that sends bulk is busy, and so not slow | 334 elections and 6 s | 1 election and 878 ms |
| Protocol 4's full packets are backlogs, whatever came before them | 878 ms | 213 ms |
| A retry is forwarded without what is on its way (syncs of 1.2 s; 6.9 MB in calm) | 13.9 MB | 11.9 MB |
| A shard whose commits are slow is pinged, so that its route stays | 11.9 MB | 6.8 MB |
| All flows rest together, by a shared clock (eight flows on one link) | The queue crept to 171 ms | 75 ms |
| A refused fresh packet earns credit for those catching up (four times the capacity) | About 2,200 saved a second | About 2,600 |
| 1,024 appends in flight, not 256 | 256 is 3.2 s of batches, and a commit in `all-disks-slow` takes up to 4.8 | Not timed alone |

## Wrong guesses

- **That flows which share a queue would rest together by themselves,** since they last saw it empty together. One that starts late never saw it empty. It takes the queue for distance, and starves the rest until all rest at once.
- **That a resent batch should give no sample,** as in TCP. A lone vehicle on slow disks then had every batch resent, so its lane never learnt the new round trip.
- **That a vehicle on protocol 4 which was heard a moment ago is catching up.** A backlog often begins with a short packet.
- **That a gate could be a plain queue.** Radios reorder. A packet that passed before its predecessor met a gap, and so did all that were queued behind it, while the resent one was refused. Queues are now sorted, a late predecessor may overdraw, and a gap empties its session's queue.
- **That a refused fresh packet should wait longer,** to bring more reports. At four times the queue's delay the fleet fell silent together, and the first 5 s saved 744 a second, against 1,801.
- **That credit could double in a round.** The least delay of a round is that of the head of its burst, so it overshot. With growth of 1.4 at most, a first credit of two packets and a smaller overdraft, 16 of 16 simulated surges kept their bounds, against 6 of 10.

## Tests that changed

`so_does_four_times_the_capacity` gave the queue as long as the group's mean rate would need. On its routes one server has 31% of the reports, and ends last: at 66 to 68 s, against that deadline of about 61.
The code before this change failed there too, since [bug 386](bug-386-a-resumed-process-sealed-with-the-same-nonces.md) had changed the routes that its seed draws. The test now runs twice. Even routes keep the old deadline.
The uneven ones are held to the same formula for their busiest server, which is **a later deadline than before**.

A follower that lacks eight entries of 8 MiB now gets one in each round trip, so its test runs more of them. The unit tests of the mechanisms that are gone went with them.

## What is left

- Reads are not on credit, and `overload/query_limit.rs` still has absolute rates. A checkpoint is fetched in one piece, and uploads to the archive keep a fixed rate.
- A vehicle does not find its own link's rate.
- The storms have no narrow sites, and do not check that fresh reports keep flowing. `tests/flow.rs` does, for scripted cases.
- A follower's credit rests by its leader's own clock, and not the shared one.
