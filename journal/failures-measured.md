# What a failure costs, measured on a quiet machine

[Quick elections](promised-frames.md), [quick routes](routes-that-leave-in-100-ms.md), [short batches](batches-follow-free-cpu.md) and [vehicles' other paths](stepping-round-a-dead-path.md) had each been judged
in the simulation, or on a crowded machine. These are real processes with all four together, against the aims that were set beforehand.

**New firmware cuts the worst second from 1.5 s to between 0.25 and 0.6, with routes of 1 or 10 s. That still misses nearly all of its aims. Old firmware gains only if routes are quick:** with 1 s routes it waits as long as before.

## Method

```sh
cargo build --release
testing/failover run --out /dev/shm/f
```

Release builds of `c0e8f559` (0.3.0) and `17abeb73` ran alternately, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else. These are all the runs, and every one passed every check.
The disks were a tmpfs, as for the figures that the aims were set by, so a sync cost only what a workload adds.

- *Light* is `workloads/failover.toml`, at 20,000 reports/s. Four such drills shared the machine. *Peak* is `failover-at-peak.toml`, at 345,000, alone. Its radio has 6 ms of jitter and loses 0.1%.
- *Quick* routes take 0.1 s within a site and 0.3 s between sites. With 10 s routes, each failure lasts 14 s and they begin 26 s apart.
- *Old* firmware is today's library with 0.3.0's timing and one path. 0.3.0 itself ran with its own lab and vehicles, alone: the peak with 1 s routes, and 15 s of calm. Its lab counts neither victims nor elections.
- **The host was short of cores in the second and third runs.** Our cores waited 20, 501 and 1,180 s in all for the host's, against 2 to 7 s in 0.3.0's shorter runs.
- Only the summary lines were kept, and nothing was traced. So each cause below is an inference, and says from what.

Each cell gives runs 1, 2 and 3, in ms. A failure's figure is the p99 of the worst second, from a second before it until a second before the next. Its *victims* lost their receiver, or only their leader.

## Every run

| Light, old firmware, quick routes | Everyone | Lost receiver | Lost leader |
|---|---|---|---|
| Killed | 140, 148, 135 | 410, 412, 418 | 209, 212, 175 |
| Paused | 174, 148, 145 | 399, 397, 391 | 222, 241, 228 |
| Dies in silence | 103, 123, 139 | 393, 397, 395 | 230, 255, 251 |
| Graceful restart | 91, 141, 91 | 144, 134, 112 | 148, 157, 140 |
| Starved | 159, 195, 146 | 381, 389, 379 | 272, 319, 266 |
| A disk stalls | As the next row | 184, 248, 243 | 230, 293, 264 |
| Another server dies meanwhile | 350, 336, 403 | 483, 457, 498 | 500, 449, 532 |
| One site dark | 778, 791, 836 | 848, 856, 901 | |
| Two sites dark | 795, 811, 872 | 827, 840, 897 | |

| Light, old firmware, 1 s routes | Everyone | Lost receiver | Lost leader |
|---|---|---|---|
| Killed | 1,434, 1,442, 1,450 | 1,614, 1,647, 1,589 | 193, 186, 181 |
| Paused | 1,425, 1,401, 1,425 | 1,524, 1,516, 1,524 | 225, 237, 230 |
| Dies in silence | 1,434, 1,425, 1,425 | 1,524, 1,532, 1,524 | 224, 232, 246 |
| Graceful restart | 92, 141, 91 | 117, 154, 135 | 152, 176, 153 |
| Starved | 1,434, 1,434, 1,417 | 1,516, 1,516, 1,524 | 285, 291, 291 |
| A disk stalls | As the next row | 190, 216, 237 | 232, 234, 242 |
| Another server dies meanwhile | 1,417, 1,434, 1,417 | 1,516, 1,532, 1,516 | 1,294, 541, 467 |
| One site dark | 1,491, 1,499, 1,540 | 1,540, 1,548, 1,589 | |
| Two sites dark | 1,507, 1,507, 1,548 | 1,532, 1,540, 1,589 | |

| Light, 10 s routes | Everyone | Lost receiver | Lost leader |
|---|---|---|---|
| Old firmware: graceful restart | 93, 141, 91 | 135, 104, 124 | 152, 140, 137 |
| New firmware: paused | 291, 289, 293 | 356, 338, 348 | 231, 221, 224 |
| Dies in silence | 281, 301, 274 | 408, 451, 389 | 276, 313, 279 |
| One site dark | 285, 319, 385 | 289, 338, 578 | none, none, 331 |
| Two sites dark | 399, 582, 602 | 408, 614, 655 | none, 247, 389 |

| Peak, old firmware | 0.3.0, 1 s routes: everyone | Quick routes: everyone | Lost receiver | Lost leader |
|---|---|---|---|---|
| Dies in silence | 1,483, 1,458, 1,458 | 350, 350, 565 | 403, 403, 672 | 315, 322, 713 |
| Paused | 1,434, 1,450, 1,442 | 252, 236, 442 | 410, 403, 506 | 297, 283, 524 |
| Graceful restart | 118, 117, 119 | 170, 144, 230 | 241, 222, 291 | 262, 234, 348 |
| One site dark | 1,516, 1,524, 1,524 | 799, 807, 811 | 840, 848, 848 | |
| Two sites dark | 1,548, 1,548, 1,565 | 803, 795, 799 | 844, 844, 848 | |

| Peak, new firmware, 1 s routes | Everyone | Lost receiver | Lost leader |
|---|---|---|---|
| Dies in silence | 274, 279, 274 | 315, 322, 299 | 326, 334, 266 |
| Paused | 253, 254, 252 | 303, 309, 301 | 303, 319, 297 |
| Graceful restart | 121, 129, 129 | 173, 218, 217 | 187, 237, 238 |
| One site dark | 367, 350, 354 | 414, 418, 412 | 359, 738, 689 |
| Two sites dark | 432, 440, 418 | 856, 881, 877 | 1,151, 1,785, 387 |

Below, *calm* is the median second's p99 before the first failure. The other figures are of the whole run, failures included. The three calm drills have the peak's radio.

| Drill | Calm | CPU a report, µs | Packets a report | Radio bytes a report | Elections and handovers | Driver's lag, p99 |
|---|---|---|---|---|---|---|
| Calm, 0.3.0 | 148, 148, 147 | 31.7, 33.5, 30.0 | | 243.4, 243.5, 243.5 | | 1, 1, 1 |
| Calm, old | 93, 94, 110 | 80, 92, 104 | 1.002 each | 243.5, 243.5, 243.4 | 0 | 1, 1, 4 |
| Calm, new | 94, 93, 131 | 77, 79, 88 | 1.003, 1.003, 1.007 | 243.8, 243.8, 244.9 | 0 | 1, 1, 6 |
| Light, old, quick | 99, 102, 100 | 95, 106, 86 | 1.003, 1.003, 1.004 | 243.7, 243.7, 243.8 | 30, 30, 31 | 3, 5, 7 |
| Light, old, 1 s | 118, 113, 115 | 96, 105, 85 | 1.023, 1.022, 1.022 | 247.4, 247.2, 247.2 | 31, 30, 30 | 3, 5, 7 |
| Light, old, 10 s | 86, 86, 87 | 102, 111, 97 | 1.000 each | 243.0 each | 2 each | 1, 3, 1 |
| Light, new, 10 s | 85, 86, 86 | 92, 102, 88 | 1.114, 1.131, 1.142 | 265.9, 270.8, 273.8 | 22 each | 2, 5, 9 |
| Light, new, all disks slow | 85, 89, 166 | 90, 117, 78 | 1.652, 1.648, 1.646 | 417.7, 416.8, 416.2 | 0 | 1, 3, 9 |
| Peak, 0.3.0 | 103, 94, 94 | 19.8, 19.2, 18.1 | | 242.3, 242.2, 242.2 | | 2, 2, 2 |
| Peak, old, quick | 95, 96, 178 | 19.3, 19.7, 20.2 | 1.006, 1.006, 1.007 | 238.3, 238.3, 238.6 | 26 each | 2, 2, 11 |
| Peak, new, 1 s | 101, 104, 103 | 20.5, 19.7, 18.7 | 1.042, 1.042, 1.041 | 246.1, 246.3, 245.8 | 26 each | 2, 2, 2 |

While all disks synced 200 ms late, the worst second was 868, 872 and 881.

## The aims

An aim is met only if all three runs met it.

| Old firmware, quick routes | Aim | Light | Peak |
|---|---|---|---|
| Calm | 90 | **Missed** in five drills of seven | **Missed**, and no better than 0.3.0 |
| A server is lost: everyone; its victims | 350; 500 | Met | 350 and 410 at worst in two runs. **Missed** in the third |
| Its leader alone is lost | 220 | Met for a kill. **Missed** by up to 35 otherwise | **Missed** |
| The same beside a stalled disk | 300 | **Missed** | Not run |
| A server is starved | 450 | Met | Not run |
| One site goes dark, or two | 700 | **Missed** | **Missed** |
| A graceful restart, with 10 s routes | 150 | Met | Not run |

| New firmware | Aim | Light, 10 s routes | Peak, 1 s routes |
|---|---|---|---|
| A server is lost: everyone | 250 | **Missed** | **Missed** |
| Its victims | 350 | **Missed**, though two pauses met it | Met |
| One site goes dark | 350 | **Missed** in the third run | **Missed** by up to 17 |
| Two do | 400 | **Missed** in two runs | **Missed** |
| Radio bytes in calm, over 0.3.0's | 1.02 | Met: 1.002, 1.001, 1.006 | Not run. With five failures it was 1.015 to 1.017 |
| Packets a report, when every disk is slow | 1.3 | **Missed**: 1.65, with 1 s routes | Not run |

No calm drill held an election, but they add up to 90 s, and the aim is one an hour. Nor did we run new firmware with 10 s routes at peak, old firmware with 1 s routes at peak, an idle server, `surge` or the `wan-*` workloads.

## Where the time went

- **Calm.** The floor is 57 ms. Identical first seconds gave 86 in the two drills with 10 s routes, and 99 to 118 in two that ran beside them. We guess that those began while their neighbours were still setting up, since a loop that waits
  for a core lengthens its batches. A light drill should run alone to settle it. At peak the interval was already 11 ms, so no gain was to be had from it.
- **What calm costs.** A quiet group's CPU a report is two and a half to three times 0.3.0's, or 0.10 to 0.14 of a core for each server in place of 0.04. The spike had said twice. Some of that may be the three other drills, which 0.3.0 did not have beside it.
  At peak the ranges overlap.
- **Old firmware and a lost server.** Victims wait about 400: one timeout of 250 to 310, and a delivery. The figure for everyone is lower only because few reports fall in the 0.1 s before routes move.
  The drill *assumes* that 0.1 s. Real BIRD achieves it for a death or a pause, but takes [about 550 ms](routes-that-leave-in-100-ms.md#measured) for a server that is cut off and lives on, which these drills do not have.
- **Old firmware and a dark site.** The worst second is the one *before* the failure in all twelve cases, so it belongs to packets that were in flight. Their first retry comes before routes of 300 ms have moved, and their second at about 700 ms.
  A delivery makes that 800 at any load. No server can shorten it: routes between sites would have to take under about 200 ms.
- **A lost leader.** A kill, which needs no detection, costs 175 to 212, and silence adds 13 to 76. So most of the wait is the election and the delivery. At peak a silent death costs 60 to 90 more in the two better runs, and we do not know where.
- **Beside a stalled disk.** A leader's death costs twice what it does alone, and once 1,294, which is what 0.3.0 took when the stalled server won the pre-vote. The simulation gives 154 to 212 for the election.
  **So the choice of a successor with a prompt disk is not shown to work on real processes.** The disk stalls only 1 s before the death, which may be too late to be noticed. This is the first thing to trace.
- **New firmware and a lost server.** At peak a victim waits 300 to 320, and the server had 8 to 11% of the fleet, so the fleet's p99 is near its victims' p90. With 10 s routes, a silent death's worst second came 9, 4 and 6 s after it, long after the election.
  That fits [the budget's caution](stepping-round-a-dead-path.md#with-quicker-elections) when a victim tries home again, for which the simulation gave 263 and 393.
- **New firmware and dark sites.** The first light run is near the simulation's 275 and 349. The other two had a host that was short of cores, and we cannot tell how much of their miss is that.
  At peak with two sites dark, victims' 856 to 881 is steady, and is about what a second timeout costs. Only one of their three further addresses is then alive, so a vehicle that may not send its third copy, or loses it, falls back on timeouts. We did not count those.
  Up to 1,785 for vehicles that lost only a leader there is unexplained. They should be few, since leaders live at home, and the drill does not say how few.
- **A graceful restart at peak** cost 144 to 230 with quick routes, and 121 to 129 with 1 s routes, against 0.3.0's 118. In two of the three with quick routes the worst second was that of the server's return.
- **Slow disks.** The 1.65 is over the whole 24 s, of which 8 were slow. If all the extra packets fell in those, they had about 2.9 a report, where the simulation has 1.9 to 2.0. Here a vehicle makes under two reports in that time,
  so [its one burst of copies](stepping-round-a-dead-path.md#what-bounds-the-slow-disks) is spread over fewer. We did not run old firmware there.

## After the misses were traced

These are of `2f568348`, with [shorter elections](shorter-elections.md) and [three copies at once](stepping-round-a-dead-path.md#three-at-once), by the same method. There was time for two light runs and one at peak,
and for none of 0.3.0. Our cores waited 2, 31 and 8 s for the host's. Every check held.

| Light | Everyone | Lost receiver | Lost leader |
|---|---|---|---|
| Old firmware, quick routes: killed | 100, 100 | 414, 414 | 178, 180 |
| Paused | 141, 145 | 395, 393 | 224, 223 |
| Dies in silence | 145, 110 | 397, 401 | 254, 244 |
| Starved | 155, 154 | 385, 385 | 264, 289 |
| Dies beside a stalled disk | 261, 210 | 393, 389 | 307, 276 |
| One site dark; two | 778, 791; 795, 799 | 844, 848; 831, 831 | |
| New firmware, 10 s routes: paused | 259, 261 | 291, 289 | 232, 222 |
| Dies in silence | 266, 270 | 289, 295 | 232, 230 |
| One site dark | 264, 266 | 274, 276 | |
| Two sites dark | **778, 791** | **827, 840** | |

| Peak, new firmware, 1 s routes | Everyone | Lost receiver | Lost leader |
|---|---|---|---|
| Dies in silence | 285 | 307 | 332 |
| Paused | 254 | 285 | 289 |
| Graceful restart | 208 | 299 | 317 |
| One site dark | 332 | 399 | 526 |
| Two sites dark | 373 | 442 | 593 |

Calm was 86 to 95 at light load and 104 at peak. Radio bytes in calm were 1.003 of old firmware's, and slow disks cost 1.66 packets a report.

- **Two dark sites got worse at light load,** from between 399 and 602. A failover now leaves a debt of two copies, and that drill's vehicles had met two, so the limit of six for several copies refused them the third.
  A test of the library with that history waited 880 ms. A second copy now goes whenever the third fits within the debt of eight. [That gave 383 and 389](#two-dark-sites-again-and-the-other-workloads).
- **Beside a stalled disk** the wait fell from between 449 and 532. What remains is the round trips to the farthest voter, which is then needed.
- **A leader alone** gained nothing that two runs can show. [Its floor](shorter-elections.md#a-leader-alone) is about the aim.
- **A server's death** costs new firmware one late ack and one delivery, and its victims are over 1% of the fleet. A narrower margin [gained about 10 ms](stepping-round-a-dead-path.md#three-at-once) in the simulation.
- **The graceful restart at peak** was 121 to 129 before. Its worst second was that of the server's return. It is one run, and we did not trace it.
- **Not run at that commit:** `surge`, the `wan-*` workloads and an idle server, against 0.3.0.

Of 200 new storms, 199 passed. At `88a54b86`, seed 3,411,112 found a backup whose `.sessions` object was missing, just after one server's store had stopped being a separate one. We did not trace it.

## Two dark sites again, and the other workloads

**Two dark sites are mended, but the aim that nothing else be worse than 0.3.0 is missed.** An idle server costs 14 to 19% more, and a report at light load 56 to 92% more. `surge`'s backlog took 17.5 s against 11.0.
`wan-steady-loss` had a longer worst second when every link lost packets. The waits in `wan-loss` and `surge` are shorter.

Release builds of `c0e8f559` (0.3.0) and `8c2eb582` ran alternately on a 32-core AMD EPYC virtual machine that ran nothing else, with disks on a tmpfs and no warm-up. These are all the runs, and every one passed every check.
Each release had its own lab and vehicles, so **the comparison includes the new firmware.** Only summary lines were kept, and nothing was traced.

```sh
testing/failover run --only new-10s --out /dev/shm/f
target/release/wrenfield-lab drill WORKLOAD.toml --out /dev/shm/o --drop-record
```

- In two rounds, three `wan-*` drills ran side by side, and `idle` joined them after 40 s. `new-10s` ran beside those of `8c2eb582`, which therefore had one more neighbour than 0.3.0's. In a third round `surge` ran alone, once for each release.
- `wan-backlog` and `idle` were unchanged. `wan-loss` ended at 100 s, with all its events. `wan-steady-loss` ended at 110 s, and its second event ran from 60 to 100 s. `surge` ended at 75 s, with its events at 8, 28 and 48 s.
- Our cores waited 2, 1 and 22 s in all for the host's in 0.3.0's rounds, and 6, 2 and 5 s in the others.

| Light, new firmware, 10 s routes | Aim | Everyone | Lost receiver | Lost leader |
|---|---|---|---|---|
| Paused | 250; victims 350 | **258, 252** | 287, 283 | 241, 220 |
| Dies in silence | The same | **266, 261** | 289, 283 | 234, 225 |
| One site dark | 350 | 266, 264 | 276, 266 | |
| Two sites dark | 400 | 389, 383 | 406, 401 | |

Calm was 85 in both. That drill cost 92 and 84 µs, 1.130 packets and 270 radio bytes a report, with 22 elections and handovers, and a driver's lag of 1 ms.

Below, a wait is the worst second's p99 in ms, and bold figures are worse than every run of 0.3.0's. Memory is the largest server's peak.

| Workload | Figure | 0.3.0 | `8c2eb582` |
|---|---|---|---|
| `wan-loss` | Wait | 811, 545 | 305, 289 |
| | CPU a report, µs | 62.1, 58.3 | **107.0, 101.5** |
| | Memory, MiB | 129, 129 | **152, 150** |
| | Fewest acks in a second | 7,687, 7,640 | **7,624, 7,609** |
| `wan-steady-loss` | Wait: one site loses 3% | 387, 481 | 442, 449 |
| | Wait: every link loses 2% | 315, 434 | **498, 467** |
| | CPU a report, µs | 61.0, 56.6 | **111.0, 108.7** |
| | Memory, MiB | 134, 138 | **158, 160** |
| | Fewest acks in a second | 7,755, 7,707 | **7,634, 7,553** |
| `wan-backlog` | Wait | 248, 274 | 254, 250 |
| | Cleared in, s | 78.1, 74.4 | 74.8, 73.4 |
| | CPU a report, µs | 30.4, 27.5 | **47.3, 45.2** |
| | Memory, MiB | 253, 249 | **284, 272** |
| | Fewest acks in a second | 7,483, 7,497 | **7,442, 7,426** |
| `surge` | Wait: a server loses power | 1,409 | 182 |
| | Wait: a site is killed | 1,442 | 602 |
| | Wait: the backlog | 455 | 340 |
| | The median second's p99 | 29 | **37** |
| | Cleared in, s | 11.0 | **17.5** |
| | CPU a report, µs | 13.1 | **13.2** |
| | Memory, MiB | 959 | **1,019** |
| | Fewest acks in a second | 285,526 | 285,779 |
| `idle` | The mean server's share of a core, % | 0.736, 0.717 | **0.876, 0.819** |
| | The busiest server's | 0.892, 0.864 | **1.089, 1.010** |
| | Memory, MiB | 53, 52 | **59, 59** |

- **`surge`'s backlog** also misses its own aim of 15 s, and earlier full-length runs took 10 to 14. It is one run, in which the backlog came 10 s after the killed site's return in place of 15. Both releases had that schedule. We do not know the cause.
- **CPU at light load** fits [batches that follow free CPU](batches-follow-free-cpu.md), since at `surge`'s load the two are within 1%. We did not isolate it. Here it bought little: the median second's p99 in the `wan-*` drills was 203 to 229 ms, against 204 to 229.
- **Elections and handovers** were 4 in each run of `wan-steady-loss`, 8 in `surge`, and none in the others. 0.3.0's lab does not count them, so the aim of no more on lossy links is not judged.
- **The driver's lag** at p99 was 75 ms for 0.3.0 in `wan-backlog`, against 88 and 93, and 20 against 26 in `surge`. Elsewhere it was under 2.
- **Not run:** the other `wan-*` workloads, `surge` at full length, an idle group alone on the machine, any of these with old firmware on new servers, and the other variants of `testing/failover`.

## The cells that were missing

**At peak with 10 s routes, new firmware missed every aim, and in two runs of three some failure cost seconds.** Old firmware with quick routes is as it was, and a graceful restart at peak meets its aim.

These are of `244e1462`'s servers, by the same method, but for one thing. The peak had 26 of the 32 cores, and light drills had the other six. Our cores waited 3 to 14 s in all for the host's in each round. These are all the runs, and every one passed every check.

| Peak, new firmware, 10 s routes | Everyone | Lost receiver | Lost leader |
|---|---|---|---|
| Dies in silence | 6,521, 283, 283 | 6,717, 309, 307 | 6,554, 268, 270 |
| Paused | 2,081, 276, 274 | 3,899, 307, 301 | 295, 309, 305 |
| One site dark | 754, 360, 3,391 | 844, 416, 3,686 | 418, 523, 3,080 |
| Two sites dark | 1,040, 606, 2,507 | 1,081, 766, 3,080 | 1,660, 2,745, 1,028 |
| The driver's lag at p99; packets a report | 125, 3, 13 | 1.249, 1.098, 1.166 | |

| Peak, old firmware | Everyone | Lost receiver | Lost leader |
|---|---|---|---|
| Quick routes: dies in silence | 342, 344, 342 | 403, 403, 403 | 264, 248, 259 |
| Paused | 218, 240, 212 | 408, 412, 406 | 274, 293, 276 |
| Graceful restart | 119, 174, 109 | 162, 250, 165 | 183, 270, 182 |
| One site dark | 791, 795, 803 | 840, 840, 848 | |
| Two sites dark | 795, 803, 799 | 840, 852, 848 | |
| 10 s routes: graceful restart | 111, 127, 136 | 201, 229, 237 | 215, 243, 255 |

| Light, new firmware, 1 s routes | Everyone | Lost receiver | Lost leader |
|---|---|---|---|
| Killed | 264, 266, 262 | 295, 297, 291 | 174, 176, 173 |
| Paused | 261, 261, 262 | 279, 283, 281 | 217, 226, 217 |
| Dies in silence | 261, 262, 262 | 281, 283, 281 | 219, 209, 207 |
| Graceful restart | 99, 91, 91 | 137, 138, 134 | 158, 158, 154 |
| Starved | 553, 569, 358 | 606, 590, 420 | 709, 668, 436 |
| Dies beside a stalled disk | 223, 225, 213 | 270, 266, 248 | 281, 285, 261 |
| One site dark | 293, 291, 291 | 299, 295, 299 | |
| Two sites dark | 305, 303, 307 | 330, 330, 330 | |

Calm was 96 at peak with old firmware, 104 to 114 with new, and 86 or 87 at light load.

**Needless elections.** `starts-and-stops` ran twelve times for two minutes, four at once on six cores. Eleven runs held no election, and one held three, which is 3 in 24 group-minutes against an aim of one an hour.
But sixty servers and four drivers nearly filled those cores: the drivers were 19 to 57 ms late at p99, and calm was 144 to 193. The count includes handovers, which a server that is short of CPU makes on purpose. So that was no calm group.

### Again, with all 32 cores

These are of `16c0396b`, whose servers [drop some early copies](bug-3681-early-copies-filled-one-server.md). There was time for two runs. Our cores waited 2 s for the host's in each, the driver's lag was 2 ms, and no packet was refused.

| Peak, new firmware, 10 s routes | Everyone | Lost receiver | Lost leader |
|---|---|---|---|
| Dies in silence | 315, 279 | 319, 303 | 260, 256 |
| Paused | 276, 274 | 311, 301 | 291, 285 |
| One site dark | 307, 319 | 381, 408 | 526, 629 |
| Two sites dark | 700, 387 | 840, 455 | 1,842, 469 |

Calm was 115 and 104. **Both the code and the cores had changed, so we cannot say which ended the waits of seconds,** or that they have ended. The earlier runs sent more packets the worse they were, which fits [bug 3682](bug-3682-early-copies-prolong-a-stall.md).
In the worst second of 700 ms, the servers, the driver and the router used 16 cores between them, and no thread ran for half of the time.

Ten `starts-and-stops` groups then ran side by side on the 32 cores, and held no election in 20 group-minutes. That is too short to show one an hour.

## The simulated tests do not hold the aims

The bounds in `testing/simulation/tests/paths.rs` guard against a regression, and are all looser than the aims. That they pass says nothing of those.

| Figure | Aim | The test's bound | Also |
|---|---|---|---|
| Packets a report in a quiet group's calm | 1.02, in bytes | 1.04 | It was 1.02, and failed at 1.057. A floor under the threshold brought that to 1.026 to 1.028, which **still misses**, and the bound was raised. A fifth of the test's vehicles send no copies |
| One site dark | 350 | 400 | Of victims, and without the first second, which has the election |
| Two sites dark | 400 | 600, and since 400 | The same |
| Packets a report in the first 8 s of slow disks | 1.3 | 2.0 | |

So the aim for radio bytes is met at 1,300 reports a second for each server, and missed below 100. Our calm drills are also short: each vehicle made three reports, and had few round trips to judge by.
