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
