# Bug 731: syncs that vary pass for lag

Status: fixed, except on a disk that is always flushing. Found by the storms, while [pacing credit](pacing-credit.md#floods-in-the-storms). It costs time only, and only to a backlog.

Credit takes whatever a round trip has beyond the least as lag. If syncs take anything from 1 to 60 ms, the usual round trip is about a target longer than the least, with no queue at all.
A lone backlog of 4,000 reports then took three to six times as long as it does if *every* sync takes 60 ms.

We had blamed the receiver's own round trips. A trace showed those about 35 ms over their base, which is within the target.
It was the leader's word that held credit at two packets. A leader reports the worst lag of four followers, and each of those times a single disk.

In [our first cure](bug-731-allow-for-jitter.patch), a follower's path measures its *jitter*, the mean change in lag from one round to the next, and takes twice that off its lag. A queue that stands delays every round alike, so it is still seen.

| Tried | Clears in, on seeds 1 to 6 | No slower than on steady syncs | Others' worst wait beside backlogs that fill the links, on four seeds |
|---|---|---|---|
| Before | 21 to 85 s | On none | 198 to 246 ms |
| The least of the last 4 answers | 12 to 22 s | 2 | |
| Of the last 8 | 8 to 12 s | 1 | |
| Take off the usual lag of a flow at rest, for all but pages | 3.5 to 5.5 s | 6 | 231 to 363 ms |
| The same, but not at receivers | 5 to 9.5 s | 4 | 228 to 308 ms |
| Take off the jitter, for all but pages | 6 to 16 s | 1 | 214 to 285 ms |
| **Twice the jitter, and not at receivers** | **5 to 7 s** | **6** | **218 to 350 ms** |

The patch has it only on the path to a follower's disk, which gave the same times to clear. Six more seeds then took 4.8 to 6 s, against 8 to 14 on steady syncs.

**The cost** is in the last column: bulk's own bursts are jitter too. At most 120 ms is ever excused.

**It was not kept.** The tests of flow and overload passed with it, until an unrelated change shifted their events. Then others waited 1.03 s in one surge, against a bound of 1 s,
and in `no_backlog_keeps_another_out_of_a_slow_path` a backlog stood for 3.4 s, against 3.

With the patch, 24 floods of 26 in the storms met their first bound, which went by the links. The other two had flushes of 4 kB and syncs of up to 60 ms, and took 1.1 and 1.6 times as long.

## The second attempt

Every server already tells its neighbours how long its last sync took. A leader now takes that off the follower's lag, up to 60 ms. So quick disks are excused nothing, whatever their loops and links do.

| The most that is taken off | Mean time to clear, on 8 seeds | On steady syncs |
|---|---|---|
| 20 ms | 15.2 s | 9.2 s |
| 40 ms | 7.7 s | 8.7 s |
| **60 ms** | **5.2 s** | **8.4 s** |

With flushes of 4 kB, the quicker backlog of one shard then filled every server's memory for flushes, and another shard's stood for up to 6 s. That is probably why the patch failed too.
To ignore that memory in a shard which is not itself behind mended it on 64 seeds, but would let bulk bring a slow disk to refusing fresh reports.
So nothing is taken off within 2 s of a flush on the leader's own disk.

**The cost.** Where it is bulk that makes syncs long, fresh reports may wait 60 ms longer.

At first `backlogs_fill_links_of_any_size_and_fresh_reports_do_not_wait` then used 49% of its widest links, and asks for half. The change had only shifted its events: over six seeds it used 63% on average, against 64%.
Its syncs are so quick that credit already takes their lag for none. So nothing is taken off for a sync of up to 10 ms, and all six seeds then gave the very figures that they had before.

`a_backlog_is_no_slower_because_some_syncs_are_quick`, in `simulation/tests/flow.rs`, shows the bug. Without the fix its eight seeds take 424 s in all, against 101 on steady syncs.

## What is left

A disk that is always flushing is as before. `known_issue_731_a_flood_clears_in_ten_times_what_its_links_need`, in `simulation/tests/storms.rs`, holds such a group to the storms' first bound.

Storm 300686, at commit 93c92401, probably had this among its causes. We did not print its credit.
