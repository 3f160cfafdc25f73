# The guide's figures before 0.4.0 was finished

These stood in [the guide to performance](../docs/performance.md) until it was cut down to today's figures. Each table names its commits and its host.
Several workloads have not been timed since, so this is their latest record.

## When a server or a site fails

These are of `17abeb73`, with 15 servers in five sites on one 32-core machine, a 40 ms radio and disks on a tmpfs. `testing/failover run` repeats them. A cell is the range of three runs, in ms, and every check held.
*Light* is 20,000 reports a second, and *peak* is 345,000. Quick routes take 0.1 s within a site and 0.3 s between sites. The host was short of cores in two of the runs.
Rows marked † are of `2f568348`, with two light runs and one at peak. The row marked ‡ is of `8c2eb582`, with two runs.

| Firmware | Routes | Load | Calm | A server dies or pauses | Just the vehicles that it received | One site goes dark | Two do |
|---|---|---|---|---|---|---|---|
| 0.3.0, on 0.3.0's servers | 1 s | Peak | 94 to 103 | 1,434 to 1,483 | | 1,516 to 1,524 | 1,548 to 1,565 |
| 0.3.0 | 1 s | Light | 113 to 118 | 1,401 to 1,450 | 1,516 to 1,647 | 1,491 to 1,540 | 1,507 to 1,548 |
| *Aim for 0.3.0* | *Quick* | | *90* | *350* | *500* | *700* | *700* |
| 0.3.0 † | Quick | Light | **89 to 94** | 100 to 145 | 393 to 414 | **778 to 791** | **795 to 799** |
| 0.3.0 | Quick | Peak | **95 to 178** | **236 to 565** | **403 to 672** | **799 to 811** | **795 to 803** |
| *Aim for this release* | *Any* | | *90* | *250* | *350* | *350* | *400* |
| This release ‡ | 10 s | Light | 85 | **252 to 266** | 283 to 289 | 264 to 266 | 383 to 389 |
| This release † | 1 s | Peak | **104** | **254 to 285** | 285 to 307 | 332 | 373 |

| At light load | Aim | Measured |
|---|---|---|
| Vehicles that lose only their leader; beside a stalled disk † | 220 ms; 300 ms | **178 to 254 ms**; **276 to 307 ms** |
| A server is starved, with 0.3.0's firmware and quick routes | 450 ms | 146 to 195 ms |
| A graceful restart, with 0.3.0's firmware and 10 s routes | 150 ms | 91 to 141 ms |
| Radio bytes in calm, over 0.3.0's | 1.02 | 1.001 to 1.006 |
| Packets a report, in 24 s of which 8 have every disk slow † | 1.3 | **1.66** |
| CPU a report in calm, against 0.3.0's 30 to 34 µs | | 77 to 104 µs |

Bold figures miss their aims in at least one run. A quiet group spends that CPU on a shorter wait, which was 148 ms. At peak a report costs 19 to 21 µs, against 0.3.0's 18 to 20.
[The journal](failures-measured.md) has every run, and what is known of each miss.

## On one machine

```sh
cargo build --release
target/release/wrenfield-lab drill workloads/fleet.toml --out /dev/shm/o --drop-record    # add --previous OLD/wrenfield for 0.3.0
scripts/figures /dev/shm/o/result.json
```

### Against 0.3.0

These are of `8c2eb582`, on a 32-core virtual machine with disks on a tmpfs. Each release had its own firmware, and every check held. `surge` ran alone, once. The others ran side by side, twice.
`surge` and the two lossy workloads were shortened. [The journal](failures-measured.md#two-dark-sites-again-and-the-other-workloads) has the method and every run.

| Workload | Figure | 0.3.0 | This release |
|---|---|---|---|
| `wan-loss` | Wait | 545 to 811 ms | 289 to 305 ms |
| `wan-steady-loss` | Wait | 387 to 481 ms | **467 to 498 ms** |
| Both | CPU a report | 57 to 62 µs | **102 to 111 µs** |
| `wan-backlog` | Wait; cleared in | 248 to 274 ms; 74 to 78 s | 250 to 254 ms; 73 to 75 s |
| | CPU a report | 28 to 30 µs | **45 to 47 µs** |
| `surge` | Wait: a server loses power; a site is killed; the backlog | 1,409; 1,442; 455 ms | 182; 602; 340 ms |
| | Cleared in | 11.0 s | **17.5 s** |
| | CPU a report; memory | 13.1 µs; 959 MiB | **13.2 µs; 1,019 MiB** |
| `idle` | Share of a core | 0.72 to 0.74% | **0.82 to 0.88%** |

The aim was to be no worse than 0.3.0, and bold figures miss it. `surge`'s backlog also misses its aim of 15 s.

### Earlier figures

These were not measured again, except as above. They are from a quiet 32-core virtual machine, with syncs, encryption and every check on. The vehicles share its cores, and their CPU is not counted. Acks use segmentation offload, which real anycast cannot.
The same code's CPU varies by half between hosts, so the releases ran alternately, three times each, and a cell gives the range. A figure of 0.1.0 with a star is from another day's runs.

| Workload | Figure | Aim | 0.1.0 | The commits named below | |
|---|---|---|---|---|---|
| `fleet` | CPU a report | Half | 16.0, 16.2 and 31 µs | 14.5, 15.5 and 28 µs | **Missed** |
| | p99 | No worse | 32 ms twice, and 2.2 s | 29 ms twice, and 1.2 s | Met |
| | Bytes written for each of payload | 9.3 | 10.4 | 10.1 | **Missed** |
| `share`, cut to 15 s | CPU a report | 0.4 times | 61 to 72 µs | 31 to 36 µs | **Missed** |
| | p99 | No worse | 79 to 87 ms, with a median of 81 | 83 to 84 ms | **Missed** |
| `idle`, side by side | Share of a core | Half | 1.16 to 1.25% | 0.77 to 0.84% | **Missed** |
| `triple`, cut to 10 s, on a tmpfs | p99 | 60 ms | 5.5 to 7.2 s | 152 ms, 259 ms and 6.2 s | **Missed** |
| `wan-backlog` | Wait; cleared in | 500 ms; 100 s | 48 to 62 s; 130 s \* | 243 to 339 ms; 75 s | Met |
| `backlog-on-finite-links` | The same | The same | Minutes \* | 376 to 448 ms; 89 to 97 s | Met |
| `wan-short-buffer` | The same | The same | | 366 ms to 1.3 s; 127 to 128 s | **Missed** |
| `wan-rebuild` | Wait, from 5 s after the crash | 500 ms | 40 to 71 s \* | 366 to 479 ms | Met |
| `surge`, its backlogs | Wait; cleared in; memory | 500 ms; 15 s; 1 GiB | | 189 to 279 ms; 10 to 14 s; 816 MiB | Met |
| `wan-steady-loss`; `wan-loss` | Wait | 1 s; 2 s | 64 to 68 s; 56 to 70 s \* | 346 to 468 ms; 290 to 671 ms | Met |
| `all-disks-slow` | Wait | 7 s | 27.5 s \* | 4.9 s, with single seconds that have no ack | Met |
| `outages`, its last fault | Wait | No worse | 1.66 to 1.73 s | 1.64 to 1.67 s | Met |
| `gray`, its freezes | Wait | No worse | 475 to 631 ms | 455 to 500 ms | Met |
| `region-lost` | Wait | | 62 s | 1.7 s | |

The host was short of cores in `fleet`'s worst runs. It is of `5e5d74f6`, `share` and `idle` of `8eb7366b` before a rebase, and `triple` of `93c92401`. The first three had one real disk for all servers, and `triple` needs nearly every core. Those with narrow or lossy links are of `80f44507` with today's target for a backlog's lag, ten at a time.
But `wan-rebuild` is of a development build of `b4d62b55`, on a busy machine. `region-lost` is of `370827d1`, and the rest are of `e00b69b8`.
The journal has each run, for [costs](what-a-report-costs.md) and for [waits](pacing-credit.md#on-a-quiet-machine).

These ran once each, without 0.1.0. The first had a host that was short of cores.

| Workload | Figure | Aim | Measured | |
|---|---|---|---|---|
| `fleet`, without offload | CPU a report | | 20.8 µs | |
| `reading` | Queries: failed; p99 | 0.1%; 200 ms | None; 93 ms | Met |
| `reading-tenfold` | Answers a second, in the worst and best 5 s | Within a tenth | 39,000; 40,200 | Met |
| | Reports' p99, against 57 ms in `reading` | A fifth more | 77 ms | **Missed** |
| `reading-archive` | The same two | The same | 21,600; 40,100, with 12.6% failed. 126 ms | **Missed** |
| `testing/time-reads` | `feed` or `export` of 3 million reports, over 15 to 45 ms | | 5.8 s | |

[The protocol](../docs/protocol.md#holding-reports) gives the bytes on a vehicle's radio, and [gateways](../docs/gateway.md) and [commands](../docs/commands.md) have their own figures.
[The journal](earlier-figures.md) has the workloads that have not been timed since 0.1.0.

## Between sites

`workloads/between-sites.toml` runs one busy shard through [a compaction](../docs/history.md#what-a-compaction-costs). These are from one run each of a development build on a busy machine, and leave out TLS, TCP and IP, which add 4%.

| `between-sites`, for each report of 113 bytes | Aim | With `fetch_to_compact` | By default | |
|---|---|---|---|---|
| Bytes between sites | 540 | 742 | 523 | Met |
| Of those, to compact | | 236 | 0 | |
| Bytes written for each of payload | 8.2 | 9.2 | 10.6 | **Missed** |
| Bytes kept | No more | 197 | 197 | Met |

With [light voters](../docs/history.md#light-voters) the same workload sent 340 bytes between sites, against an aim of 380, and 219 with `paired`, against 270. Both kept under 200. Their bytes written were not measured.
On three sites, where a relay within a site is used, it sent 265 with IP.

## On separate machines, as the guide had it until 0.4.0

Each figure is from one run of [`wrenfield-lab load`](../testing/lab/README.md#against-a-group-on-other-machines), with a 40 ms radio and up to 36 ms between sites. Every check held, with the disks surveyed.
The machines were shared virtual ones, whose hosts took a core or two from many. [The journal](the-target-on-separate-machines.md#with-the-network-out-of-the-way) has the method.

| `target`, at `1383acf2` | Aim | Measured |
|---|---|---|
| The median calm second's p99: at first; later | 150 ms | **167 ms**; 128 ms |
| 150 million backlogged reports: cleared in; wait | 90 s; 500 ms | 64 s; **573 ms** |
| 2.5 million reboots; a flap and a rekey | 1 s; 500 ms | 403 ms; 276 ms |
| A disk is lost; it is rebuilt | 3 s; 1 s | 1.5 s; 516 ms |
| Two sites are killed; from 3 s later | 3 s; 1 s | 1.7 s; **2.1 s** |
| Two sites go dark, at `d0d0e9a7` | 3 s | **3.1 s** |
| 50,000 queries a second: failed; p99 | 0.5%; 200 ms | 0.31%; **249 ms** |
| A server's memory | 4 GiB | 2.4 GiB |

Bold figures miss their aims. The killed sites had lost their routes a few seconds earlier.

| Workload | Figure | Aim | Measured |
|---|---|---|---|
| `third` | 52 million backlogged reports: cleared in; wait | 90 s; 500 ms | **101 s**; 416 ms |
| `neighbours-dark` | Wait, from 3 s after routes move; datagrams a report | 1 s; 2.3 | 856 ms; 2.11 |
| `regions/480`, 16 servers to a machine, no radio | A second's p99 in the best minute; the worst second, when a driver was starved | | 118 ms; 9.7 s |

`full-size` asks for 50 million vehicles, 3 million reports and 150,000 queries a second. Release 0.3.0 **misses** it: it carries 1.1 million reports, and a step to 2.1 million collapses it to 1.25.
[The journal](where-the-time-goes.md) has that run, and where its time went.
