# Bug 107: three overloads outlast their causes

Status: open only for narrow uplinks. Found by the review of 7bb62ac.

Hung reads of the archive, the shard that did not split and [the surge](#the-surge-fixed) are fixed. [Narrow uplinks](#narrow-uplinks-still-open) are open. None loses a report or gives a wrong answer.
[Bulk on credit](bulk-on-credit.md), [sparing full links](a-full-link-is-not-slow.md), [pacing](pacing-credit.md#a-surge-on-a-full-loop) and [excusing bursts](bursts-are-not-slowness.md) have replaced most of the code that the earlier sections describe.

We found a cure for most of each, and undid both, because they kept overloaded shards from splitting. With the scenario of `a_shard_that_is_deeply_overloaded_splits_by_itself`,
1 seed of 48 did not split without them, 5 with the cure for narrow links, 7 with that for surges, and 10 with both. [A second attempt](#the-second-attempt-at-both-cures) was not kept either.

**A shard whose vehicles are all behind, fixed.** An overload makes vehicles into backlogs, which the measure of a shard's load left out. In one trace, the busiest shard's rate was measured as nothing.

A backlog that is clearing comes in the same packets as one that never will, so no server can tell them apart. The vehicle can, and now says in an extra of 2 bytes that its backlog is growing
(`vehicle/src/trend.rs`). Those packets count. There was a second cause. An overloaded group saves in fits and starts, and one dip hid a shard for a whole window, as did a last sample that missed one half.
While its vehicles are falling behind, a sample now counts as no less than the median of such samples.

| | Did not split in 30 s, at 400 reports a second | At 1,600 | Split for a surge that lasts several windows |
|---|---|---|---|
| Before | 1 of 48 | 11 of 12 | 2 of 12 |
| Count a backlog that servers are holding back, unless it follows a silence | 1 of 64 | 3 of 64 | |
| That, and the median | 0 of 64 | 0 of 64 | 12 of 12, or 5 of 12 after a silence, which a new leader forgets |
| **Count a backlog that its vehicle says is growing, and the median** | **0 of 256** | **1 of 256** | **2 of 12** |

The one that was left had [a third cause](#a-half-that-is-starved).

In that surge, each of one shard's vehicles had 500 reports, the window was 12 s, and a shard could split at 20 reports a second. Of 32 seeds, the same 6 split whether or not the vehicles' word was counted.
In the one that we traced, the backlogs' short packets and those that were ranked as catching up were enough.

`a_shard_whose_vehicles_have_all_fallen_behind_splits_by_itself`, in `simulation/tests/growth.rs`, shows the bug. `a_dip_is_no_lull_while_a_shards_vehicles_are_falling_behind` and
`a_vehicle_says_that_it_is_falling_behind_only_while_its_backlog_grows` show the two rules. The costs are those 2 bytes, one more in each forwarded packet, and that a vehicle which never says so is measured as before.

**Narrow uplinks.** In a simulated group of 60, every uplink had 75% of the mean need for 3 s, and then 125% of the greatest. A minute later, the group's own reaction still kept its links full:
the mean output of a server had risen from 16 kB/s to about 25, against a link of 28.

We counted the bytes by kind of message, and found two causes. Nearly half were the headers of small frames, and each vehicle's retry added another. And queues drain at different rates, so once
the congestion had ended, the servers that were last stood out and were ejected, which loaded the others.

In the cure, a server whose links lagged by over 150 ms held frames of under 1,400 bytes until its next tick. And links were not judged until 5 s after congestion.

| From 30 to 40 s after the squeeze, on four seeds | Most servers out | The worst second's p99 |
|---|---|---|
| Before | 14 to 27 | 6.8 to 9.1 s |
| Only holding small frames | 22 to 29 | 3.2 to 6.4 s |
| Only waiting 5 s to judge | 9 to 13 | 7.9 to 9.2 s |
| **Both** | **4 to 8** | **0.4 to 2.6 s** |
| Both, on the same links with no squeeze | 5 to 11 | 1.1 to 4.0 s |
| Both, holding from 75 ms | 4 to 8 | 0.5 to 2.4 s |
| Both, with a quarter of the padding in trials | 4 to 8 | 0.9 to 1.1 s |
| The same, not counting a brief lag that is common | 4 to 7 | 0.8 to 1.7 s |
| Both, with no padding | 3 to 7 | 0.4 to 1.1 s |

An earlier attempt, with fewer probes and less padding, changed little.

With both, the squeeze left no mark, but links that narrow put some servers out by themselves. The busiest seconds need more than 125% of the need that was measured, those servers really lag,
and a trial asks for twice their old output. The last four rows are our attempts at that. None brought them back, and less padding would let a server return to a link that is too narrow.
`known_issue_107_servers_come_back_to_narrow_links_that_are_wide_enough`, in `simulation/tests/congestion.rs`, shows the bug.

**The surge.** On about one seed in four, other vehicles waited longer than the test's bounds, or the backlogs did not clear in 30 s. [Tuning had been tried](when-the-cores-run-out.md#the-same-test-failed-again).

A loop serves any queue whole for 150 ms, in case it was left by a pause, and then cuts backlogs' share by steps. All that time, each ack opens a backlog's window further.
But a pause leaves a queue that only shrinks. So in the cure, a wait that was over 25 ms and growing counted as overload at once, and beyond 75 ms it put the share at its least.
Backlogs then cleared in 20.0 s on average, against 19.3.

| | Seeds out of bounds |
|---|---|
| Before | 15 of 64 |
| **A growing queue is no burst** | **2 of 128** |
| And no backlog is admitted while input waits over 50 ms, until fresh reports are refused too | 6 of 64, all slow to clear |
| The same, over 100 ms | 5 of 64, all slow to clear |
| The same, over 150 ms | 4 of 128 |
| That, and refused backlogs wait longer | 2 of 128 |

On the two seeds that were left, the routes gave one server over a quarter of the fresh reports and a third of the backlogs. Their least share is then more than it has to spare.
On one seed others waited 1.8 s, and on the other the backlogs took 32 s. The last four rows are our attempts at that. They traded one bound for the other.
`known_issue_107_every_surge_keeps_to_its_bounds`, in `simulation/tests/overload.rs`, shows the bug.

**Hung reads of the archive, fixed.** The server that was called did not know which reads were waiting for the archive. They filled its window of 2 MiB for that shard, and the refusals of the archive's queue fed the shard's throttle.

A leader now tells the caller of any read that has been at its disk for 100 ms, and the read leaves the window. That word queues behind the pages on the link, so a crowded link still shuts the window.
A refusal by the archive's queue is a reply of its own, which the throttle ignores. The costs are one small message for each slow read, a new format of frames, and that a flood of reads for the archive is refused at the leader and not before it.

`reads_that_hang_in_the_archive_keep_no_others_out`, in `simulation/tests/queries.rs`, shows both. Without the first, 399 of 500 other reads were answered beside 100 hung ones a second. Without the second, 314 were, beside 1,000 a second.

## The second attempt at both cures

With the measure of load mended, we brought both cures back. Each still mends most of its part, and neither makes its test pass.

| Tried | Result |
|---|---|
| The cure for narrow links, on links of 150% of the need | 4 servers were out from 20 to 30 s after the squeeze, against 22. The worst second's p99 was 1.5 s, against 3.4 |
| The same at 125%, on two seeds | 4 and 3 were out, nearly all ejected over 10 s after the squeeze |
| That, holding frames from 50 ms, with or without a quarter of the padding | 3 were out on both |
| The cure for surges | 2 seeds of 32 were out of bounds, against 8 |
| That, and a share that falls below its least as the wait passes 100 ms | The same 2 seeds, which then took 34 and 35 s to clear |
| That cure, but starting the share over from 50 ms | 1 of 32 |

The cures had three side effects. We mended two, and the third kept them out.

- **A slow server was hidden** by a moment of congestion every few seconds, since the waits of 5 s joined up. A tester of the fixes found that. It ended once the wait was only as long as the congestion had lasted, and was given only in the first 15 s of each minute.
- **An overload cleared later.** In `so_does_four_times_the_capacity`, the last long wait began at 65 s with the cure for surges and 71 s with that for links, against 60, and the test failed.
  It passed once a busy loop held no frames, and a growing queue counted only in the first 2 s of shedding. 3 surges of 32 were then out of bounds.
- **Some shards still did not split** in 30 s: 4 runs of 192 with the cure for surges, and 1 of 96 with that for links, against 1 of 512 with neither. We traced two runs that had both. The shard's rate was high enough in each.
  But it had only 9 or 11 vehicles, and few of one half got through, so its load looked as if it could not be divided. With the mean of the lesser halves as a floor, 3 runs of 192 still failed.
  That cause has since been mended, as below. The cures have not been tried again.

## A half that is starved

A later sweep of 512 seeds at both rates had 6 runs of 1,024 that did not split in 30 s. In each, the shard was hot enough, but seemed not to be divisible.
That was judged by what its lesser half had saved, and an overload shares out what is saved by the luck of the routes. In seed 45, a half with 5 of the 11 vehicles saved next to nothing in most seconds.

A sample now says of each half whether its vehicles are falling behind. If both have been in over a quarter of the window's samples, what they saved is not held against the split.
One hot vehicle is in only one half, so it still splits nothing.

| | Of those 6 runs, did not split |
|---|---|
| Go by the upper quartile of the lesser halves, and not the median | 1 |
| **Go by whether both halves are falling behind** | **0** |

All 1,024 runs then split, the slowest after 28 s.

The costs are a byte in each sample, which changes the format of frames, and that a shard which is overloaded in both halves may split unevenly.
`a_shard_splits_although_an_overload_mostly_shuts_out_one_half`, in `simulation/tests/growth.rs`, has two of those seeds. Since other changes shift the seeds, `a_load_can_be_divided_although_an_overload_mostly_shuts_out_one_half` shows the rule itself.

## The surge, fixed

On the two slow seeds, fresh reports took 79% and 85% of one server's loop. Now and then a few packets of backlog made its input wait long enough for it to shed.
The shedder then told bulk for 2 s more that the loop lagged, though the refused vehicles were back in 200 ms. So the loop was 92% used, and idle for about half of its spare time.

It now says so only until the last vehicle that it refused is due again. In a real overload, some always are away.

| Seconds to clear, against a bound of 30 | Seed 48 | 51 | 61 | 64 | Others' worst wait after 2 s, against 1 s |
|---|---|---|---|---|---|
| Before, with the fix of [bug 701](bug-701-one-backlog-keeps-another-out.md) | 34.8 | 37.2 | 23.5 | 30.2 | 0.76 s |
| Say so for 300 ms | 31.8 | 21.8 | 21.0 | 23.0 | 0.81 s |
| **Say so until the refused vehicles are due** | **28.0** | **21.2** | **19.2** | **24.8** | **0.81 s** |
| A reported lag begins no rest | 34.5 | 35.5 | 22.2 | 28.8 | 0.82 s |
| Both of the last two | 31.8 | 20.5 | 20.2 | 24.2 | 0.76 s |
| A target of 60 ms for a reported lag, and not 40 | 24.0 | 21.8 | 18.8 | 17.2 | 0.94 s |
| One of 120 ms | 11.0 | 11.8 | 11.2 | 12.8 | 1.12 s |

The last two rows gain by making fresh reports wait, so we took neither. All 64 seeds keep to the unchanged bounds, and `every_surge_keeps_to_its_bounds` is an ordinary test.

That left a wait of 1.47 s in seed 51's first seconds, against 1.5, and an unrelated change soon made it 1.51. Backlogs' first windows were admitted whatever the queue.
So while input has waited over 150 ms, a new backlog is now put off, until its gate has been refusing for 1.5 s. It then takes two a second.

| New backlogs are put off once input has waited | Seed 51's first seconds | Seed 48 clears in |
|---|---|---|
| Never | 1.51 s | 28.0 s |
| 40 ms | 1.05 s | 31.2 s |
| 60 ms | 1.16 s | 30.2 s |
| 80 ms | 1.21 s | 33.5 s |
| 100 ms | 1.25 s | 32.2 s |
| **150 ms** | **1.24 s** | **26.5 s** |

Over all 64 seeds, the worst figures are now 26.5 s, 1.24 s and 0.93 s, against bounds of 30, 1.5 and 1.
**That is little margin, and we chose the threshold on these same seeds.** By estimate, seed 48's busiest server needs about 27 s unless fresh reports share packets, so the last column is largely noise. Another draw of routes could need more than 30 s.

## Narrow uplinks, still open

`servers_come_back_to_narrow_links_that_are_wide_enough` passed on its own seed, but **its scenario failed on seven seeds of eight.** Which seeds pass changes with any change to the servers.
After one unrelated change, none of twelve did. So its seed has joined the expected failure, and `most_servers_come_back_to_narrow_links_that_are_wide_enough` asks that none of the twelve has over ten servers out. `known_issue_107_servers_come_back_after_every_squeeze` asks that all pass.

The control group's leader is the busiest server, and its link is 27 kB/s. With no limit it sends 22 to 24 kB/s in the seconds after the squeeze, since every vehicle's report of 1 kB falls in them.
So in one trace the queue from the squeeze stood at 0.7 to 1 s for over four seconds, and it was ejected. That link really was full.

The rest feeds itself. Once its answers are over 300 ms late, servers check in by way of other replicas, and its successors sent up to 190 replies and 140 hints of the leader a second, where there are 60 check-ins.
Each successor also leads a shard, sent up to 59 kB/s, and was ejected in turn.

| Tried, on six seeds that fail | Still fail |
|---|---|
| Send no shards' rates to the other holders | 5 |
| Forget a burst over 4 s, and not 1 | 4 |
| Forget no burst while links lag | 4 |
| Links of 160% of the need, and not 125%, on five of those seeds | 1, and another had that leader out for 15 s |

None was kept.

### The third attempt

| Tried, on seeds 1 to 8 | Pass | Most servers out | Worst wait |
|---|---|---|---|
| Nothing | 1 | 6 | 7.3 s |
| **The same links, with no squeeze at all** | **5** | **5** | **2.3 s** |
| Keep check-ins with a leader that has answered in the last 2.5 s | 3 | 5 | 6.4 s |
| Keep every log's requests with such a leader | 0 | 6 | 2.5 s |
| A server that stands in for two logs hands the control group on | 1 | 4 | 3.0 s |
| Send no shards' rates | 3 | 6 | 3.7 s |
| Tell of a shard's leader once a term, and not whenever its lease returns | 0 | 6 | 6.0 s |
| Excuse a stand-in's lag for 20 s | 1 | 3 | 8.3 s |
| Forget no burst while links lag | 1 | 2 | 7.7 s |
| The last four, and keeping every log's requests | 3 | 3 | 8.1 s |

None was kept, since none mends it and eight seeds cannot tell 3 from 1. **Three seeds fail with no squeeze,** so no cure for its aftermath can pass this test.

We counted the busiest server's bytes by kind. Check-ins were no longer multiplied: no leader answered over 70 a second. Two ejections that came out of calm fell in a second with 9 kB of shards' rates, though half of that may be the hand-over's.
After the first ejection, a successor leads two or three logs and tries to send 30 to 48 kB/s on a link of 28. It really is too slow for that, and so is the next.

So the fault is that leads move to servers whose links have no more room. Next, give the lead back, and stop ejecting, once a successor lags as its predecessor did.

### The fourth attempt

The control group's leader took its usual output to be 44 kB/s, where it was 28, because the mean still held the burst of its start. So it excused too little of its own queue.
[The patch](bug-107-fourth-attempt.patch) goes by the median second, forgets no burst until a round trip shows that it has left, and counts the queue that congestion leaves.
Its options are variables of the environment, and we ran `KEEP=1 SEED=1.5 MED=1 SL=1.5 DRAIN=0.9`.

| On seeds 1 to 12 | Pass | Most servers out | Most that were called slow at the end | Worst second |
|---|---|---|---|---|
| Without it | 0 | 8 | 8 | 0.8 to 5.3 s |
| With it | 4 | 2 | 0 | 0.5 s on those four, and 3 to 10 s on the rest |

It ends the chain of ejections, but **was not kept, since waits were worse.** In one trace a shard's leader sent 38 kB/s for 25 s, against its usual 21, and its queue grew until it called itself cut off.
Ejection had been relieving such servers. We did not find what the extra bytes were.
