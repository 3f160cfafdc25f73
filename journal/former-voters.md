# Former voters: a quorum of the wrong five

## The problem

"Three trusted replicas, or all five" is safe for one membership, and says nothing about *which* five. At `e0146a7`, on real processes:

| What was done | What happened |
|---|---|
| Four founders were replaced. After a blackout the fifth started on an empty disk, and two that had died before the move came back | Queries returned 100 of 200 acknowledged reports, and shards stayed stuck |
| The founders were drained, two were removed, and three restarted empty. No current disk was touched | 24 of 58 vehicles lost acknowledged reports. In a variant, 184 nonces each sealed two acks |
| Five removed founders restarted empty | They founded a second group, which acknowledged reports |

An empty server reads `founding.json`, which says that it is a voter of a log that has yet to begin, and never goes out of date. It later
learnt who had been removed, which lowers the quorum, but its replica never learnt where the log had moved.

## Why our checks missed it

The replication simulation met this bug's cousin, and we answered by narrowing the simulation: it refused any fault that would lose three of *any
five that had ever been voters*. The guides promised more, since they counted only the present five. The whole-server simulation removed every
server that it drained, and never started a removed one. So each excluded the case, and nothing said so.

## The options

| Option | Result |
|---|---|
| Pass on where the log has moved (`settled_at`) whenever the directory changes | Cured the first case in 12 runs of 12, and neither of the others. A vote can come before the directory does. Kept, as a second defence |
| An empty server hosts nothing until the control group has confirmed its directory | Not built. After a blackout the control group needs that server's vote |
| An operator admits each empty disk | Not built. Safe, but one lost disk and a power cut would need a person |
| Count a replica as empty while its log is | Not built. A deposed leader gives it entries within a heartbeat. That order of events is now a test |
| **Three of "all five" must once have been vouched for, on their present disks** | Chosen. One flag in the hard state, and one line in `quorum.rs` |

A log leaves five voters behind only once three of them have saved that it does, and any three of five meet any other three. The flag also closes
founding, since five blank replicas are no quorum. So something outside must vouch for the first ones, and that is `wrenfield bootstrap`.

It has a price. Three empty disks used to let a shard go on, silently short of what only they had. They now stop it until a write-off.

## Bootstrap

It asks every server for its replicas' incarnations, records them beside the root key, and sends them back. A replica is founded only if it still
is that incarnation. So a repeat is harmless at any time, and founds nothing that has been wiped since.

We considered naming disks instead, by an id in the data directory, which would survive a restart. But a copy of a disk made before the bootstrap
would then be founded again. What we pay is that, if three servers of one log restart in the moment between the two steps, the group must be
created anew. The replication simulation, which strikes on purpose in a group's first second, does that in 24 seeds of 8,000.

## The model

`cargo run --release -p wrenfield-model` checks founding, moves, removals, and empty and old disks with Stateright. It calls the real `quorum::reached`.

| Scenario | States | Loses entries if |
|---|---|---|
| Founding, with any number of faults | 620,709 | three may be lost |
| One voter moves, with any number of faults | 1,036,108 | blank disks count; any old copy may be restored |
| The same under a new leader, with the old one still running, and three faults | 7,231,974 | blank disks count |
| A voter leaves and returns, with two faults | 898,315 | |
| Three voters move, with four faults | 3,662,314 | blank disks count |

Each run also takes those safeguards out, and fails unless it finds the loss. With [the scenarios for restarts](restarts-without-doubt.md) it takes about 400 s of one core.

Our first model delivered to one follower at a time and tracked what each had applied. It passed 11 million states on founding with only two
faults, and finished nothing that had a move. Three changes made it fit: a round of replication is one step; the last election is a property and
not a step; and plain reboots, which only lower a replica's weight, are left out of the larger scenarios. It has a second property, that the last
move can be reached at all, and that one caught us bounding the log one entry too short.

**The model also shows what cannot be fixed.** Two voters miss a move, a third is restored from a copy older than it, and the last two are wiped.
Behind a partition, those five see exactly what they would see after a blackout with two lost disks, from which they must recover. So the limit
tells operators not to restore such a copy. It is stated once, in [`docs/limits.md`](../docs/limits.md), with every other case that a test leaves out.

## The simulation

One storm in four now moves a log through up to four generations of servers, some of them absent, and reunites an old five behind a partition.
With the line in `quorum.rs` taken out, **36 of the 400 seeds that `.ci/run` uses fail**, by short queries, a feed that ends early, or a former voter that leads.
With it, 1,000 seeds pass, in which 2,028 former voters come back.

Our first version failed only 4 seeds of 400, and later 1. We blamed a missing check, and then the planner, and each mend found one seed more. The cause
was gossip: servers were wiped at different moments, so one that had yet to be wiped told the others of the move. Bringing back *more* former voters, more
randomly, had made the fault milder.

## What else they could change

Reading the fix, we asked what else five empty founders can do. They are all the timekeepers that they know of, so they began a new era. Once back in
touch, that ended every key in the group. Now only a server that knows of a leader begins an era.

## On real processes

The cases above held in 12 runs each, the second with none and with two removed. `tests/processes/bootstrap.rs` keeps the third, and interrupted bootstraps.
