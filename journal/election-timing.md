# Elections and replies: fast failover, slow disks, few messages

All times are simulated, with round trips of 35 to 70 ms, from `crates/core/replication/tests/simulation/scenarios.rs`.

## Split votes

A dead leader leaves four voters, and after a blackout a quorum is all five, so a second candidate often spoils a term.

| Rule | Failover p99 (500 seeds) | Blackout p99 | Two deaf candidates, p99 (300 seeds) |
|---|---|---|---|
| Random timeouts of 7 to 10 ticks alone | 1.8 to 2.1 s | not measured | 6.3 to 6.6 s |
| A pre-candidate gives way to a stronger one | 1.06 s | 2.9 s (100 seeds) | not measured |
| Voters also back the strongest claim for 3 ticks | 1.06 s | 2.0 s (500 seeds) | 5.6 s; later one seed had no leader after 10 s |
| **And nobody backs a candidate that heard from no majority last time** | **1.07 s** | **2.0 s** | **2.8 s** |

The median failover was 860 ms throughout. The third rule came from the whole-server simulation, which saw 7 s of split votes after a
blackout. It let two replicas that could send but not hear take turns at holding everyone off, hence the fourth.

## Slow disks

With syncs of 1 to 2 s a candidate times out before its voters can answer: with fixed timeouts, the test found no leader in 30 s.
Now a candidate syncs its term while its voters sync theirs, its timer starts after that, and terms that elect nobody stretch the timeout up
to four times. Failover on such disks takes 4.4 s at the median and 11.2 s at worst (200 seeds).

## `Raft`, not `RawNode`

Chosen from reading its source; we did not build both. `RawNode` applies only what the local disk has synced, and holds all of a follower's
messages behind its newest write. We want a leader with a stuck disk to go on committing, and heartbeats answered meanwhile. So we drive
`Raft` through its public fields, which ties us to 0.7 more closely. We also count heartbeat rounds ourselves, since `raft` answers every
heartbeat reply from a follower that is a round trip behind with one more append.

With five replicas in one thread, encoding and decoding included, on a busy machine (3 runs): an 800 B entry cost 8.0 to 8.7 µs and
8 messages, a 1 MiB entry 0.8 to 1.1 ms, and an idle group about 40 µs and 80 messages a second.
