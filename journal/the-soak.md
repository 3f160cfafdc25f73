# The soak

## The method

No group had run for more than a few minutes. `testing/soak` plays `workloads/soak.toml` for an hour: six servers, 270,000 vehicles of which 220,000 are parked, about 14,000 reports and 350 queries a second.
History is archived after two minutes, and expires after eight. The same ten minutes of traffic and faults come six times, so that each cycle can be compared with the third, which is the first in a steady state.

The judge could not tell an expiry from a loss. With `retention_s`, it now lets an answer omit only reports whose first packet was sent that long before.

## The first hour

A release build of `84c3f9a6`, on a tmpfs. Other work kept the 32-core machine's load between 60 and 215, and highest in the last cycle. Sizes are a cycle's mean, summed over the servers. Waits are its median second's.

| Cycle | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Memory, MiB | 2,277 | 3,743 | 3,982 | 4,237 | 4,329 | 4,450 |
| Disks, MiB | 2,015 | 2,098 | 1,952 | 2,017 | 2,139 | 1,937 |
| Files on disks | 336 | 552 | 572 | 575 | 581 | 567 |
| Reports in the store, MiB | 258 | 671 | 657 | 648 | 666 | 694 |
| Their objects; vouchers | 18; 18 | 50; 62 | 56; 71 | 56; 71 | 58; 72 | 59; 74 |
| Descriptors | 518 | 569 | 578 | 583 | 602 | 665 |
| Threads | 231 | 235 | 239 | 239 | 235 | 237 |
| Reports' p99, ms | 161 | 161 | 162 | 162 | 163 | 167 |
| Queries' p99, ms | 70 | 86 | 91 | 92 | 102 | 110 |

All 50 million reports were acknowledged, and 0.2% of queries failed. **The run failed,** for the first two of these reasons.

- **Five answers had a gap:** [bug 695](bug-695-the-client-joined-pages-across-an-expiry.md), which is fixed. The other eleven checks held.
- **Queries' p99 rose by a fifth** after the third cycle, and descriptors by 15%. Both followed the machine's load, so this run cannot say whether the servers had a part in it.
- **Memory rose by 12%,** ever more slowly. We think that it is the readers' three caches, which let go of nothing until they are full, at 448 MiB a server. We did not profile the heap.

## The second hour

Those caches now forget what nobody has read for two to four minutes.
A second hour ran on a development build that has that and the fix of bug 695. All 12 checks held, and nothing was still rising.

| In each ten minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Memory, MiB | 2,316 | 3,595 | 3,665 | 3,705 | 3,779 | 3,732 |
| Files on disks | 318 | 538 | 559 | 566 | 568 | 569 |
| Descriptors | 504 | 548 | 588 | 568 | 567 | 564 |
| Reports' p99, ms | 161 | 162 | 164 | 162 | 161 | 162 |
| Queries' p99, ms | 70 | 88 | 98 | 93 | 90 | 92 |

## Two hours, with erasures

A release build of `244e1462` ran twelve cycles on four cores of its own, with tails, and with one vehicle erased by `--now` in each cycle. The other 28 cores were full of other work.
All 100.7 million reports were acknowledged, all 12 checks held, and 0.2% of queries failed. **Memory, files and waits were level,** but the script's own verdict was a failure, for the two reasons below.

| Cycle | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|
| Memory, MiB | 4,303 | 4,257 | 4,378 | 4,358 | 4,455 | 4,465 | 4,485 | 4,480 | 4,408 | 4,406 |
| Files on disks | 621 | 624 | 635 | 622 | 623 | 619 | 632 | 617 | 625 | 627 |
| Descriptors | 627 | 619 | 640 | 621 | 630 | 632 | 629 | 620 | 629 | 626 |
| Tails, MiB | 507 | 546 | 544 | 536 | 506 | 508 | 517 | 515 | 517 | 483 |
| Reports' p99, ms | 127 | 126 | 127 | 126 | 126 | 126 | 126 | 127 | 126 | 126 |
| Queries' p99, ms | 83 | 79 | 82 | 81 | 81 | 83 | 79 | 85 | 82 | 83 |
| The erasure, s | Failed | Failed | 16 | 22 | 19 | 27 | 15 | 24 | 38 | 19 |

- **Three erasures failed, in cycles 2 to 4, and rightly.** The workload empties one disk in each cycle, and the script had not run `declare-wiped`. We then ran that beside it in each cycle, and those three ended when repeated. The script now does so itself.
- **It called the store's fences rising.** There are two for each shard that has been purged. The second shard's first erasure came in cycle 5, so they went from 2 to 4, and stayed there. The judge is unchanged, and can say that again.

Memory rose by 4% and then fell by half of that. We did not profile the heap, so the earlier rise of 12% is still put down to the readers' caches by argument alone.
An erasure wipes the logs, so this run would not have shown a leak of their files. `--no-erasures` would, and has not been run for two hours.
The worst second's p99 was about 2 s in most cycles, and 5.2 s in the third. In the last cycle it came when a site was cut off from the others while its vehicles could still reach it.
