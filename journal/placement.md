# Placement: when to split, and when to move

Shards were fixed when a group was created, and the planner counted replicas. A group that grew from 5 servers to 20 under
[`growth.toml`](../workloads/growth.toml) kept its 5 shards: its busiest server used 2.2 times the mean CPU, and its worst second's p99 was 872 ms (e0146a7).

A split cannot be undone, and a move copies history, so acting too soon costs more than acting late. The planner (72decb3) therefore keeps each shard's
rate as the least and the most that it has been in a minute, and acts only when the busy side's least is clearly above the quiet side's most.
[The guide](../docs/growing.md) has the rules.

## The options

These come from the planner alone, with the groups of `directory/tests/layouts/loads.rs`, at 75ced0a with one rule changed at a time. Every shard's rate wanders by a tenth.
Each cell gives splits, moves, and the busiest server's work over the mean. A leader counts as three followers, which is an estimate and not a measurement.

| Rule | 5 servers to 20, in 2 min | Splits and moves in the next hour | 5 to 1,000, in 30 min | In the next 5 min | An hour of a group created with 15 |
|---|---|---|---|---|---|
| **As built:** split at 1.75 times a nearby server's share | 11, 9, 1.28 | 0, 0 | 635, 316, 1.79 | 0, 0 | 0, 0 |
| Moves alone | 0, 18, 3.47 | 0, 0 | 0, 22, 171 | 0, 0 | 0, 0 |
| No moves for load | 11, 0, 1.35 | 0, 0 | 635, 46, 1.56 | 0, 0 | 0, 0 |
| Split at 1.25 | 19, 12, 1.31 | 0, 0 | 1,275, 525, 1.56 | 0, 0 | 0, 0 |
| Split at 1.5 | 12, 10, 1.28 | 3, 4 | 1,019, 539, 1.67 | 0, 0 | 0, 0 |
| Split at 2 | 7, 5, 1.35 | 2, 2 | 635, 316, 1.79 | 0, 0 | 0, 0 |
| The share is the whole group's mean | 10, 6, 1.28 | 0, 0 | 839, 4,590, 2.01 | 0, 0 | 3, 0 |
| Move whenever it narrows a gap | 11, 11, 1.28 | 0, 46 | 635, 4,817, 1.56 | 0, 952 | 0, 56 |
| A new leader goes by load alone, and may join another | 11, 6, 1.28 | 0, 0 | 635, 177, 2.01 | 0, 0 | 0, 0 |

Splits do nearly all the work. A lower threshold buys a little evenness with twice the shards, for ever. At exactly 1.5 or 2, a site whose servers
and shards are in that ratio sits on the threshold, and noise splits it later. A share taken from the whole group splits a busy site's shards when it has
no server to lead the children. Moving without a margin never stops.

**Moves made the thousand less even, not more,** which we did not expect. They stay, because nothing else relieves a server after a repair, or uses one
that is added when no shard is hot. Our guess is that moves between two rounds of splits take the idle servers that the next children needed. Holding
moves back until the splits have ended has not been tried.

Without the limit of four open shards a server, a hot spot that wanders split a shard each of the 100 times that it moved. With it, 15 servers stop at 60.

## What went wrong

- **A site with an even number of roots could never split them by load.** Enrolment chose among a site's roots by the id's remainder, and a shard splits by the id's low bits.
  With two roots, every id in one was odd, so the planner rightly saw a shard that could not be divided. The planner's tests and the simulation
  make their own ids, and `growth.toml` starts with one root a site. Only the test on real processes failed. The root now goes by higher bits (d2ba443).
- **A group at rest began again.** Balancing stops with gaps just under its threshold. In the simulation, noise carried one over after 16 s of quiet, by 1%.
  Between servers that have rested for a window, the gap must now be a third wider (ddf5d38).
- **A server that returned just after it was replaced** caught up, was deleted, and was copied to again: three shards of one server, in a group of seven.
  It now takes back any replica that would have moved to it afterwards (72decb3).

## Overload

Overload does not hold a split back, since a split may be its cure. In the simulation, one shard's vehicles offered 15 servers twice their capacity for 30 s.
They saved 7,783 reports without a split and 8,346 with one. A simulated leader costs nothing, so that shows only that the split did no harm.
A whole fleet that doubles its rate splits nothing, since every share doubles too.

## Measured

The runs on real processes shared 32 cores with builds that kept the load average near 100, and had their disks in memory. Their waits measure that machine.

| Run | Busiest over the mean | Worst second's p99 | Handshakes | Promises |
|---|---|---|---|---|
| `growth.toml`, starved of CPU throughout, with up to 2 million reports queued | 2.00 | 164 s | 0 | Kept |
| The same with a quarter of the vehicles. It made 11 splits, and was at rest from 82 s | 1.37 | 224 ms until 137 s, which covers every split. Then 5.4 s, while servers were starved | 0 | Kept |
| The simulation, 5 servers to 200 under 21 rounds of faults: 131 splits and 170 moves | **2.34**, against a target of 2 | | | None broken, but the last audit did not finish |

That audit read the disks and every session, and then gave up on the feed after its 60 s. Its reader had passed two splits and about half of the run, and had not been
refused. It takes small pages on purpose, so it may only have been slow. We have not shown that.

We have not found the cause of the 2.34. A simulated server has only four vehicles, so we suspect a hot shard whose halves were too unequal to be split. Splitting
whenever the lesser half is a third of a server's share made 9 more splits. That run then failed before it was measured, when a late split ended its rest, so the rule is unchanged.

The simulation of 1,000 servers (`cargo run --profile simulation -p wrenfield-simulation --example growth`) **has not been run to its end.** We stopped it at 86 simulated seconds,
with 1,000 servers, over 300 open shards and no promise broken, when it had used 12 minutes of CPU and 30 GB. About half of its time goes on every server decoding,
merging and saving each new directory.
