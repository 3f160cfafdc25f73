# Where an election's time went

## The problem

[On real processes](failures-measured.md), vehicles that lost only their leader waited 230 to 255 ms, against an aim of 220. Beside a stalled disk they waited 449 to 532, and once 1,294, against 300.
The simulation showed neither. So we logged every miss, request and first append, by group time, on real processes and in the simulation.

## A leader alone

One real election, beside a stalled disk. It is of dev builds on a crowded machine, so it shows the steps, and not their usual lengths.

| Step | ms | Of which wasted |
|---|---|---|
| The pre-vote | 19 | |
| The vote | 31 | 12. The voters' syncs waited for a batch, and for the dead leader's part of it |
| The first commit | 47 | About 25. Both followers lacked the old leader's last entry, and so refused the first append |

| Change | Why |
|---|---|
| A replica writes at once until its term has a commit | Nothing comes to share those syncs |
| A new leader's first append begins after its commit index, if that is under 512 KiB | The simulation delivers all that a dying server has sent, so it never showed the refusal. A real partition loses what is in flight |

Together they took the simulation's mean, over 12 seeds of 15 servers, from 143 to 136 ms, and its longest waits' mean from 255 to 244. Only the first can show there.

What is left is the promise and its margin, at 50 ms or more, and four round trips to the second nearest voter: pre-vote, vote, first commit and the report's own. With those 18 to 27 ms apart,
a 40 ms radio and a report that was already in flight, the floor is 190 to 235 (computed).

| Not built | Why |
|---|---|
| The successor asks for pre-votes before its own margin is over | It lies between the leader and the other voters, so its request already arrives as they miss the leader. It would gain nothing, and weaken one of three checks |
| A narrower margin | It is what keeps [stolen time](bug-3200-lossy-links-hold-elections.md#results) from holding more elections than 0.3.0 does |
| Judging reports before the first commit | A leader judges by applied state. It would save one round trip, and put at-most-once on entries that may yet be replaced |

## Beside a stalled disk

We had guessed that the stall was noticed too late. It was not: the stalled voter knew, and stood last. The drill's two events alone cost 270 ms. With the event *before* them as well, which starves another voter of the same shard, they cost 401.

With the leader dead and one disk stalled, all three others are needed. So the election waits for the slowest of them to miss the leader, and only the longest log of the three can win.

| Cause | Found | Change |
|---|---|---|
| The voter that had been starved took its own stalls for its leader's lateness, and missed it 80 ms after the first did | Real trace | Time for which its own loop stood still is not held against a peer, and fades in 1 s where it took 3 |
| After a stall of 250 ms, its own included, a replica heeded no promise for up to a minute. That leaves the 400 ms timeout, at which the stalled voter stands too. We think that this was the 1,294 | Reading | Only a leader's stall does that. Our own still lengthen the timeouts: without that, `busy_machines_soon_stop_holding_elections` failed |
| Two voters with shorter logs asked in vain, while the third waited for its turn | Real trace | A voter that must refuse a pre-vote stands at once |
| The stalled voter's pre-vote made a quorum. The real vote then reached a voter that was still loyal, and was not repeated for 150 ms | Simulated trace | A voter whose disk has stalled, while three others' have not, gives no pre-vote in the first try, and stands 400 ms late |
| The next in line waited 25 ms for the stalled voter's turn | Simulated trace | Voters skip those that they know to be slow, stalled or gone |

We did not defer a loyal voter's real vote, as we do its pre-vote. Its candidate may restart meanwhile, and a vote is the one message on which safety rests.

| Simulated, ms until a new leader works | Before | After |
|---|---|---|
| 15 servers, the successor's disk stalled, six seeds | 157 to 219 | 131 to 189 |
| Five servers, and another voter was paused five times, 9 s before | 184 to 360, with all but the fourth change | 177 to 239 |

A pause of every server also showed an older fault. One late sync, reported as they resumed, counted as evidence for the whole pause, and moved a lead. It now counts for 250 ms at most.

## One table of peers

`server/src/peers/` now has all that is known of each peer: when it was heard, its promises, and a neighbour's round trips, stalls and disk. `slow/` keeps only what it concludes, and `health/` reads silence from the table, in durations.
Those are by a clock that stands still during our own pause or an overload, as its ticks did. The order of succession and the margins above use what slowness measures, which they could not reach before.
A replica still counts its own timeout in ticks, since the replication crate knows nothing of servers, and groups on version 3 need it.
