# The simulation

## The problem

Real processes show a few hundred faults an hour, and never the same run twice. The orders of events that break a promise are far rarer than that.

## What we built

`testing/simulation` drives the same `Server` and `Vehicle` that the daemon and the client drive, with real cryptography. A seed draws a group of 5 to 10
servers, and two 25 s spells of overlapping faults: kills, power cuts that lose unsynced writes, graceful stops, old and empty disks, blackouts, pauses,
partitions (one-way, partial, or stalling like TCP), slow disks, stepped clocks, adds, retirements, removals of dead and of running servers, forced and fresh
rekeys, revocations, reboots and sprays. Each spell draws from only a few kinds, so that rare combinations come up. Cuts can be as small as 16 kB, so replicas
are often rebuilt from checkpoints.

Every datagram and every answer is checked as it *leaves a server*, against true time and against what is on the simulated platters at that moment. After each
spell every report must be acknowledged within 15 s, every log must become whole, and every session is read back.

We considered `turmoil`, which simulates tokio's sockets. Our logic has no sockets to simulate, and what we most needed to control was the disk.

It does not run the daemon. At first it did not run the real log or real segments either, and the figures below are from then. It
[now does](real-storage-in-the-simulation.md), on disks that it damages.

## Runs

```text
cargo run --profile simulation -p wrenfield-simulation -- --seeds 10000
```

| Commit | Seeds that failed, of 10,000 | What they found |
|---|---|---|
| `e7a06d6` | 2 | Group time set back by a pause, which let a dead key be accepted; a 12 s election |
| `a376fa2` | 11 | An `add` refused because a drain had overtaken it, once the operator was again allowed that race |
| `02766fc` | **0** | 1.8 million faults, 15.3 million reports, 4.2 million queries. The slowest recovery took 9.25 s |

A seed costs about 0.3 s of one core, and `.ci/run` runs 440. Each of these bugs, and those of smaller runs, is in [bugs-found](bugs-found.md).

## Does it catch anything?

Each point of the doubtful-replica rule was removed in a throwaway build, and 250 seeds were run.

| Removed | Seeds that failed | How |
|---|---|---|
| Dropping messages meant for another incarnation | 118 | A replica is told to commit entries that it lacks |
| Forgetting a follower's progress when it restarts | 113 | The same, mostly |
| Holding back doubtful votes | 10 | A session with a gap or a repeat; sessions that never recover |
| Clamping doubtful acks | **0** | |
| Ignoring doubtful heartbeat replies | **0** | |
| Not waiting for removed servers | 45 | No recovery |

The two zeros were a surprise. Each needs a deposed leader that still believes in itself, one loyal follower, and a lost disk on just the right third server,
and leaders here stand down after a second. So that order of events is now a story,
`a_deposed_leader_gets_no_quorum_from_a_replica_that_forgot_electing_its_successor`, which either removal fails with a stale read. The replication crate's
own, denser simulation catches all six with random seeds: see [doubtful-replicas](doubtful-replicas.md).

## What we got wrong

- Routes at first left a dead server with a chance of one half for each packet. One seed lost seven tosses running and blamed the servers. They now converge by time.
- We kept a list of seeds that had once failed, as regression tests. But any change to the logic gives a seed another run. Only a story pins a bug down, so the list has gone.
