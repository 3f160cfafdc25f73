# Failover: act on what is known, and spare vehicles the retry

## The problem

In `workloads/outages.toml`, the worst second's p99 was 365 ms for a planned restart, 852 ms for a crash, 1,065 ms for a pause, and 4.0 s for a site cut off from its
peers. Four waits were stacked up, and only the election itself was needed.

- Followers waited 600 to 1,000 ms for a leader whose connection they had just seen close.
- A new leader waited up to a tick more for its first heartbeats, and so for its lease.
- Packets that had gone to the old leader were dropped or refused. Their vehicles found out by timeouts that grow by half each time.
- A cut-off server stayed in the routes for 2.5 s, since it judged by its shards' answers, and that had to outlast a failover.

## Finding a dead leader

Unless they say otherwise, times are simulated, from `crates/core/replication/tests/simulation/scenarios.rs` with round trips of 35 to 70 ms.

| Option | Result |
|---|---|
| Heartbeats every 25 ms | Not built. An idle server already takes over half of its 1% of a core, nearly all for heartbeats |
| Before: a random 7 to 10 ticks | A new leader after 860 ms at the median, and 1.07 s at p99 |
| 4 ticks, and 2 to 4 more for each later voter, so that only one stands | 540 and 600 ms |
| **4 ticks for all, and the old timeouts only if that try fails** | **510 and 570 ms** |
| **And a closed connection counts as the timeout** | **220 and 250 ms** after a crash |

We expected four candidates at once to split the vote. They do not, because weaker ones already [give way in the pre-vote](election-timing.md). The whole-server
simulation showed no gain from taking turns either (100 seeds at each of two distances), and turns cost 200 ms whenever the first voter is dead or behind.

A pre-vote can overtake the news of a crash, and reach a voter that is still loyal. That voter now keeps it for three ticks. No random run showed a gain from this,
since a simulated close is never late. An interleaving test shows the case.

**A short timeout alone is unstable.** With one of five servers stalling for 100 to 500 ms each second, three successive minutes saw 35, 30 and 27 elections. A follower
that sees its leader fall silent for 250 ms to 1 s and then go on now adds up to 4 ticks, which fade over a minute. The same minutes then saw 2, 0 and 0. The old timeouts saw none.
Links of 100 ms each way see none, since a steady delay is no gap.

**Leases are untouched.** A lease of 1 s already outlasted the election timeout. Nothing relies on there being one leader: reads ask a quorum, verdicts rest on committed
entries, and the lease only bounds how late a leader can be to hear of a rekey.

## Getting reports to the new leader

These were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Vehicles retry sooner | It costs radio bytes on every slow ack |
| Followers park asks until there is a leader | It cannot bring back those that went to the dead one |
| Receivers resend after a timeout | A leader that is merely overloaded would get everything several times |
| **Receivers resend on news: a new leader, or an answer after a refusal, or a closed connection** | Keeping a batch costs a reference count, since it was already built to be sent |

## Leaving and rejoining the routes

A server that hears *no other site* cannot be in the midst of a mere failover, so it can say so after 500 ms. Probes make that exact for a server that is due no heartbeats,
and catch a site that hears but is not heard. We first meant to judge by unanswered verdicts, but those wait for commits, so an overload would have taken every server out at once.

After all this the worst second of a planned restart was the server's *return*, at 228 ms. We take its verdicts to have queued behind the entries that it had missed. It now stays
out of the routes until it has them. Over six restarts on a busy shared machine, that second's p99 was 157 to 257 ms without this and 129 to 164 ms with it. The machine was
busier during the first six, so the gain is likely but not proved.

## Result

Every aim was met: 137, 379 and 469 ms, and 1.26 s, for the four cases above, in the worst of [three runs](earlier-figures.md#outages). In a group of 80 on a busy machine, the median idle
server took 0.77% of a core at `64c07db`, against 0.61% at `e0146a7`, and the busiest 1.2% against 1.0%. That is one run of each, and it includes other changes.

## What is left

The vehicles of a server that dies must still time out once, after 250 to 310 ms, and no server can shorten that. That sets the figure for a crash. One whose retry comes
before routes have moved waits for a second, at about 700 ms.
