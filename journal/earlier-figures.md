# Earlier figures

This was the guide to performance until the target was first run. Each table names its commit, and [the guide](../docs/performance.md) has today's figures.

On one machine, 15 servers carry the whole fleet, 400,000 reports a second, with **a p99 wait of 38 ms**, for 18 µs of CPU a report. They keep 1.8 bytes for each byte of payload.
A crash, a pause or a slow server holds the p99 over 250 ms for a second or two. More work than the servers can take costs the excess, and ends when its cause does.

What falls short of our aims is marked below. The chief misses are CPU, other vehicles' waits while a large backlog clears, and reads at ten times their usual rate.
The present code has not run at the full size. [The first version](the-first-version-measured.md) did, on 480 machines, and that page also compares it with PostgreSQL and NATS.

## How it was measured

```text
cargo build --release
target/release/wrenfield-lab drill workloads/endurance.toml --out o --drop-record    # see o/report.html and o/result.json
scripts/figures o/result.json
```

Any other file of [`workloads/`](../workloads) runs the same way. Unless a table says otherwise, figures are from a quiet 32-core VM, with syncs, encryption and every check on.

- **All servers share one virtual disk.** Real servers have one each. Each run records the disk's rate, and it was not saturated in these.
- **Acks go to the router with UDP segmentation offload.** Real anycast cannot use that, so it would cost more CPU.
  A busy router uses it towards the servers too, which still receive each datagram by itself.
- The drill's vehicles and router run on the same cores. Their CPU is not counted.
- Runs were on different hosts, and the same code's CPU a report varies by half between them. Compare it only within runs that were timed alternately.

## Narrow links, loss and slow disks

```text
target/release/wrenfield-lab drill workloads/wan-backlog.toml --out /dev/shm/o --drop-record    # for the old servers, add --previous OLD/wrenfield
```

Release builds of the two commits' servers ran alternately, three times each, with the lab, vehicles and workloads of `370827d1`. The disks were a tmpfs, so a sync cost only what a workload adds.
The workloads ran side by side on one 32-core VM: `outages` on 8 cores, and the rest on the other 24, with `region-lost` starting 165 s late. Whatever was still running at 295 s was stopped.
A wait is the worst second's p99 of vehicles with no backlog. [The journal](bulk-on-credit.md#against-the-previous-release) has every run.

| The median and the range | Aim | `470dfff1` | `370827d1` | |
|---|---|---|---|---|
| `backlog-on-finite-links`: wait | 500 ms | 139 s, from 138 to 139 | 549 ms, from 520 to 557 | **Missed** |
| Cleared in | 100 s | Not in 140 s | 118 s, from 118 to 123 | **Missed** |
| `wan-backlog`: wait | 500 ms | 61 s, from 48 to 62 | 432 ms, from 365 to 606 | **Missed once** |
| Cleared in | 100 s | 130 s, from 126 to 138 | 74 s, from 71 to 77 | Met |
| `wan-rebuild`: lowest acks a second, over 2 s | | 407, from 51 to 1,491 | 7,508, from 7,122 to 7,508 | **Waits not measured** |
| `wan-steady-loss`: wait | 1 s | 64 s, from 64 to 68 | 344 ms, from 297 to 358 | Met |
| Lowest acks a second, of 8,000 | No fall | 0 | 7,782, from 7,779 to 7,813 | Met, within 3% |
| `wan-loss`: wait | 2 s | 64 s, from 56 to 70 | 455 ms, from 453 to 758 | Met |
| `all-disks-slow`: wait | 7 s | 27.5 s each time | 13.4 s each time | **Missed** |
| Lowest acks a second | Over 0 | 0 | 0 | **Missed** |
| `gray`: wait | No worse | 1,434 ms, from 1,393 to 1,450 | 1,434 ms, from 1,425 to 1,442 | Met |
| While a server keeps freezing | No worse | 475 ms, from 463 to 483 | 1,212 ms, from 438 to 1,384 | **Missed twice** |
| `outages`: wait | No worse | 1,655 ms, from 1,630 to 1,679 | 2,507 ms, from 1,712 to 2,507 | **Missed** |
| `region-lost`: wait | | 62 s each time | 1,712 ms, from 1,671 to 1,737 | |

**Every run of the two backlog workloads failed** its final audit, since [large reads time out on narrow links](bug-389-large-reads-fill-narrow-links.md).
Every run of `wan-rebuild` was stopped before it was judged. All the others passed their checks.

## What a report costs

`fleet.toml`, cut to 25 s and an audit of 0.01, was timed alternately, three times each. The aims were half the CPU and 9.3 bytes written, and both are **missed**.
[The journal](what-a-report-costs.md) has each change, and lighter loads.

| The median and the range | `470dfff1` | `260ca05b`, before flow control |
|---|---|---|
| CPU a report, µs | 17.0, from 17.0 to 18.9 | 14.0, from 13.3 to 14.0 |
| p99, ms | 36, from 35 to 46 | 34, from 32 to 35 |
| Bytes written for each byte of payload | 10.9 | 10.05 |

## What the fixes for correctness cost

`fleet.toml` was timed alternately, three times each, before those fixes and after nearly all of them. Every run carried 400,000 reports a second and passed its checks.
The figures in the later sections are from before the fixes.

| The median and the range | `7bb62ac` | `42751f30` |
|---|---|---|
| CPU a report, µs | 14.8, from 13.9 to 15.7 | 18.2, from 17.8 to 18.3 |
| p99, ms | 39, from 36 to 42 | 38, from 35 to 41 |
| Peak memory of a server, MiB | 664, from 659 to 678 | 695, from 675 to 707 |
| Bytes on a vehicle's link, for each report | 181.6 | 184.6 |

CPU a report rose by 23%. Followers had begun to [check every entry's numbering](bug-145-a-false-entry-stops-servers.md), which was much of it. Two runs of the later code also waited longer for the host's cores.

[One run each of four workloads with faults or overload](what-the-fixes-cost-under-faults.md), at `7bb62ac` and `bb97b876`, found 5 to 11% more CPU a report, and worst seconds up to 17% longer.
The hotspot, `outages.toml` and `gray.toml` still meet their aims. The surge has figures only for the later commit: its backlog cleared in 11.3 s, and other vehicles' worst second was 3.6 s, which **misses** its aim by more than the runs below.

## Load and overload

Each figure is from one run. Every run passed its checks, but for the one that collapsed. [Earlier results](results-before-admission.md) are in the journal.

| | Aim | `40f9010` | `6e7a8df` | `068e7196` | |
|---|---|---|---|---|---|
| `hotspot.toml`: the queue is gone at | 45 s | 83 s | 42 s | | Met |
| Acks a second while it stands, and in its worst 5 s | 80% of the mean | 250,000 | 556,000, and 83% | | Met |
| Datagrams a report | 2 | 3.2 | 1.6 | | Met |
| `surge.toml`: 12 million backlogged reports cleared in | 15 s | 14 s | 13.6 s | 24.3 s | **Missed once** |
| Other vehicles' worst second meanwhile | 1 s | 8.1 s | 2.3 s | 2.9 s | **Missed** |
| Peak memory of a server | 1 GiB | 1,173 MiB | 1,176 MiB | 1,223 MiB | **Missed** |
| `triple.toml`, on a tmpfs: p99 | 250 ms | 21 s | 241 ms | 99 ms | Met |
| `double.toml`: p99, and the worst second's | 250 ms | | | 61, 164 ms | Met |
| `growth.toml`: the busiest server's CPU over the mean | 1.6 | | 1.20 | 1.29 | Met |
| Its worst second, with no handshake | 500 ms | | 328 ms | 610 ms | **Missed once** |
| `wide.toml` over `narrow.toml`: CPU a report | 1.3 | | [Collapsed](congestion.md) | 1.34 | **Missed** |
| Messages a report | 1.3 | | | 1.14 | Met |

In the surge the machine ran out of cores, and the driver itself was 0.5 and 1.0 s behind at its p99. The second run's host was also short of CPU, and backlogs had been made to
give way sooner, so we cannot say which made it worse. [The journal](when-the-cores-run-out.md) has the profile. The flap in `wide.toml` cost four seconds with a p99 of about 2 s.

The first 80 s of `endurance.toml` were timed alternately, three times each. **CPU a report misses its aim by 12%,** which was to be no worse than `e0146a7`.
[The journal](cpu-a-report.md) has the profile.

| | `e0146a7` | `30dcaa46` |
|---|---|---|
| CPU a report, µs: the median and the range | 11.9, from 11.8 to 15.8 | 13.3, from 13.1 to 13.4 |
| p99, ms | 50, from 45 to 529 | 33, from 33 to 35 |
| The worst second's p99, ms | 346, from 135 to 913 | 49, from 46 to 69 |
| Peak memory of a server, MiB | 425, from 418 to 792 | 626, from 621 to 633 |

These ran at `dea90ce`.

| | Aim | Measured | |
|---|---|---|---|
| `reading.toml`: queries failed, and their p99 | 0.1%, 200 ms | 0.03%, 141 ms | Met |
| `reading-tenfold.toml`: answers a second, in the best and worst 5 s | 90% of the best | 37,000 and 24,000, with a mean of 30,000 | **Missed** |
| Reports' p99 meanwhile | A fifth more | 68 ms | `reading.toml` had 86 on a busy host, and 54 at `38950fb`. By the latter, **missed** |
| `reading-archive.toml`: answers a second | 90% of the best | 40,000, falling steadily to 19,000 | **Missed** |
| Reports' p99 meanwhile | A fifth more | 121 ms | **Missed** |
| `blackout.toml`: the worst second after a crash of every server | 4 s | 2.5 s | Met |
| After a loss of power | 6 s | 4.1 s | Met |
| `parked.toml`: median wait, and bytes on the link | 375 ms, 450 | 195 ms, 135 | Met |
| `peak-rekey.toml`: the worst second, and handshakes | 500 ms | 449 ms, none | Met |
| `outages.toml`: a restart, a crash, a pause | 200, 500, 750 ms | 148, 383, 471 ms | Met |
| A site cut off; two crashes while a third server is away | 1.5 s, 2.5 s | 1.50 s, 1.72 s | Just met; met |
| `gray.toml`: the worst second | 1.5 s | 1.44 s | Met |

Neither run of tenfold reads collapses. Through the archive, a query asks for a vehicle's whole history, so each costs more as the run goes on.
CPU a report at low load has risen: 38 µs in `outages.toml` against 29 to 31 below, and 76 in `gray.toml` against 45 at `40f9010`. Those were not timed alternately,
but [runs side by side](congestion.md) found a fifth to a third more in fixed costs.

## On the radio

At `ec4ecda`. `parked.toml` ran once, on a busy machine. [The journal](protocol-2.md) has the design, and [`firmware/`](../firmware) the sizes on a microcontroller.

| | Aim | `e0146a7` | Now |
|---|---|---|---|
| A packet's overhead, and its ack | 70 B together | 48 + 48 | 38 + 26 |
| `parked.toml`: median wait | 375 ms | 837 | 196 |
| Bytes on the link for a report of 50 | 450 | 856 | 135 |
| `peak-rekey.toml`: the worst second's p99, in three runs | 500 ms | 1,300 | 338, 232, 379 |
| Handshakes | 36,000 | 467,000 | 0 |

## Outages

`wrenfield-lab drill workloads/outages.toml`: 60,000 reports/s on 15 servers, whose routes move in 0.2 s, on one quiet 32-core machine. Each figure is the p99 of the worst second
from the fault until the next one, so it covers the server's return too. These are all the runs on that machine, and every one passed.

| | Aim | `e0146a7`, one run | `a3af931`, three runs |
|---|---|---|---|
| A planned restart | 200 ms | 360 | 137, 137, 133 |
| A crash | 500 ms | 852 | 379, 379, 377 |
| A pause | 750 ms | 1,106 | 469, 467, 461 |
| A loss of power | 750 ms | 848 | 348, 344, 346 |
| A site cut off from its peers | 1.5 s | 4,014 | 1,262, 1,262, 1,180 |
| One server away, and two crash and restart 1 s later | 2.5 s | 22,938 | 1,729, 1,606, 1,712 |
| Calm p50 / p99, ms | A tenth more at most | 89 / 111 | 89 / 122, 89 / 112, 90 / 121 |
| CPU a report, µs | A tenth more at most | 30.7 | 29.1, 30.8, 31.3 |

The drill's loss of power still closes the server's connections, so the pause is the better guide to a machine that really goes dark. Calm p99 is only just within its aim in two
of the runs, and the two commits differ in much besides failover. [The journal](failover.md) has the options.

## Acks against offered load

![Reports acknowledged a second, against reports offered](acks-against-load.svg)

```text
cargo build --release
scripts/acks-against-load journal/acks-against-load      # about six minutes, on 8 idle cores
```

Five servers share two cores of an 8-core VM, and the driver has the rest, so read the shape and not the rates. Each point is 20 s of 100,000 vehicles on a tmpfs, at `e057caf`,
and every run kept every promise. [The figures](acks-against-load.csv) include the waits.

Capacity is the first step at which the p99 wait passes 250 ms. **At four times that, acks do not collapse.** They rise, because vehicles that wait send fuller packets. Single seconds are far
worse than the mean, chiefly the first and those with flushes. Two more sweeps ended at 197,000 and 257,000 acks a second, and with one core for all five servers a second passed with no ack.
[The journal](when-the-cores-run-out.md#acks-against-offered-load) has them all.

## Slow servers

Each figure is the worst second's p99, and then for how long the p99 was over 250 ms. `gray.toml` aims for 1.5 s and 3 s at most. It ran once on the quiet machine,
at `a3af931`. [The journal](slow-servers.md) has the runs on a busy one, two of which missed.

| `gray.toml` | Before, on a busy machine | `a3af931` |
|---|---|---|
| A server sends 300 ms late | 754 ms, 27 s | 868 ms, 2 s |
| It is held to 2 Mbit/s | 26 s, 27 s | 1,458 ms, 1 s |
| Its syncs take 800 ms | 249 ms, none | 190 ms, none |
| It is frozen for 400 ms in each second | 494 ms, 26 s | 481 ms, 2 s |

On 30 separate machines at 25,000 reports a second, in the later of two runs, at `15f25f4` with the change of `fe59b75`. Calm p99 was 101 ms.

| One server of 30 | `e0146a7` | Now |
|---|---|---|
| Loses power, or is paused | 0.8 to 1.5 s | 1.40 s, 2 s |
| Sends 300 ms late | 4.5 to 11 s, throughout | 1.42 s, 2 s |
| Is held to 3 Mbit/s | 20 s, and growing | **2.44 s**, 3 s |
| Loses 5% of what it sends | | 0.36 s, 1 s |
| Loses 20% | | 0.77 s, 3 s |
| Has its disk held to 20 operations a second | | under 0.13 s, none |
| Its whole site sends 300 ms late | | **1.96 s**, 2 s |
| Is down, and two of its shards' other replicas crash and restart | Stopped until `remove` | 1.51 s, 2 s |

So a narrow link, or a whole slow site, still costs more than a dead server.

## With an archive

```text
cargo build --release
target/release/wrenfield-lab age --archive --reports 3000000 --out age
target/release/wrenfield-lab drill workloads/archive.toml --out archive      # as root
```

Both were run at `4775416`, on a machine that other work kept at a load of 70 to 120. The counts do not depend on that, but the waits do.
The store was the drill's own, on loopback.

`age` moved all but the last day of 720 hours, and of 6 million reports, to the archive.

| | Aim | Measured |
|---|---|---|
| Rebuild of a replica on an empty disk | 10 s | 0.8 s |
| Requests to the store: the last 100 reports of a vehicle parked for a month | 10 | 1 |
| an active vehicle's first 10 | 10 | 1 |
| the worst ten that we could arrange, in a year of segments | 10 | 10 |

The requests were counted again at `89360c4`, with `--reports 300000`. The last row is from [a test of the storage](finding-archived-reports.md#what-it-gives).

**A rebuild no longer follows age, but it does follow `--after`.** A day of a full-size shard is 9 GB of random 120-byte reports, which takes
about 2.5 minutes at the default pace of repair. For 10 s at that size, set `--after` to about half an hour.

`archive.toml` passed every check. Of its 775 MiB of history, 451 MiB (58%) were in the store when the audit began, and all of it was
by the end: 20.3 bytes for each report of 94. On the quiet machine, in one run at `23c1e1f`, **the worst second during the store's outage had a p99 of 42 ms**,
against an aim of 250. Losing two disks cost one second of 1.5 s. After the 3 s blackout the longest p99 was 9.7 s, so acks took about 7 s to resume.
On the busy machine the outage's worst second had been 2.0 s, much like the seconds around it.

**What the full size would send in a month.** This is arithmetic: 400,000 reports a second on 480 shards, with the default age.

| | Random, 120 B | Tracks, 94 B |
|---|---|---|
| Stored, and uploaded | 129 TB | 21 TB |
| Objects | 440,000 of 290 MB | 350,000 of 60 MB |
| PUT and POST, mostly parts of 8 MiB | 17 million | 3.7 million |
| GET, for read-backs and spot checks | 500,000 | 410,000 |
| Bytes that those read | 146 TB | 24 TB |
| HEAD | 3 million | 2.8 million |
| LIST, for each 1,000 objects that a shard has | 58,000 | 58,000 |
| DELETE, of receipts | 440,000 | 350,000 |

Queries come on top. A store that charges for bytes read out of it will charge for every byte once.


## What the first version's servers needed

These are of [the first version](the-first-version-measured.md#on-separate-machines), since the present code has not run at this size. They were measured at the design's 833 reports/s and 4,167 sessions a server on average, with the busiest sites at one and a half times that.

| | Needs | We saw, at 480 servers |
|---|---|---|
| CPU | One core, or two where the network runs in software | The server took 9% of a core in calm, and 15% in the busiest sites. With its network's tunnel the busiest machine was 71% busy, and full by its host's count |
| Memory | 1 GiB at this load. The present code has taken [1.2 GiB](#load-and-overload) in a surge at a far higher one | 279 MiB at the peak, in five minutes |
| Network | 1,500-byte packets will do | 6 Mbit/s and 2,300 packets/s sent on average; 11 Mbit/s in the busiest sites, and up to 5,000 packets/s in the flap |
| Disk | One that honours `fsync` | Allow for 1.7 times its share of the compressed reports, and for the log and repairs on top ([history.md](../docs/history.md)) |
| Ports | UDP 7100 from vehicles or routers, TCP 7101 from **every** other server, TCP 7102 from operators and readers | |
