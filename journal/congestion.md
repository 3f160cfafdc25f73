# Congestion that fed itself

**Problem.** `wide.toml` puts 480 servers on one machine, and moves 30% of vehicles at 20 s. It passed at `e0146a7`. At `6e7a8df`, on a 32-core VM whose host was short of CPU,
acks fell from 25,000 a second to 1,000, and stayed low. Overload should cost only the excess.

Each figure here is from one run, on a 32-core VM that was shared with other work. We read 30 servers' counters every 4 s, and ran `perf` throughout.

## No answer was wrong

Two checks had failed, and we had seen only that reports were left unacknowledged. Half the workload, 240 servers, collapsed in both of two runs on 8 cores at `dea90ce`. We let the second finish,
and it also failed two checks. The other was the read-back, with 1,205 failures. That is one for each vehicle that the audit tried, and no audit got an answer. The 579 queries that were answered were right.
The original run's record was not kept, so we cannot say the same of it.

## The loop

These are rates for each server, in the first of those runs.

| Seconds | Acks | Frames sent | Dials | Open links |
|---|---|---|---|---|
| 17 to 21 | 53 | 265 | 1 | 205 |
| 21 to 25 | 28 | 426 | 5 | 214 |
| 25 to 29 | 8 | 373 | 32 | 90 |
| 29 to 34 | 0 | 123 | 62 | 21 |
| 42 to 46 | 0 | 2 | 72 | 0 |

Every timeout between servers was fixed, and each answered lateness with more work.

1. **A request moved to another replica after 300 ms.** A new link to a far site takes about that long by itself, so one handshake led to another. In a full-size run, a server gained 270 links
   in the 20 s after the flap. Later, with this mended, it gained 116.
2. **Lag made frames.** A receiver pinged each overdue shard at every tick. One lagging link had a server probe all its neighbours at every tick.
3. **Servers were ejected for being unlucky.** In that run they called themselves slow 623 times. Each time vehicles moved to other servers, which needed new links.
4. **A link was cut after 2 s without an answer.** A receipt may wait 1.25 s, so a round trip of 750 ms was enough to cut a quiet link when it was used.
5. **A handshake was abandoned after 1.5 s.** With 72 dials a second from every server, none finished in time. That state lasted until the vehicles stopped.

## The choice

Neighbours already time their round trips to find [slow servers](slow-servers.md). Now each also says what the median lag of its links is, and the median of what a server hears is the *congestion*.
Timeouts grow by four times that. Beyond 75 ms no link is suspected, and none is probed more often (`7d2f788`). Three smaller rules go with it.

- A request that waits for a first connection gets 300 ms more.
- A server with no links hears of no congestion. So each dial under way beyond 24 also lengthens the timeouts of links, by 100 ms.
- Only one ping waits for a shard at a time.

| `wide.toml` | Steady cores for servers | CPU µs a report | Messages a report | Worst second, p99 |
|---|---|---|---|---|
| `dea90ce` | 18 | 921 | 7.01 | 13.7 s |
| A draft with congestion and one ping | 12 | 604 | 5.49 | 4.6 s |
| A draft that also waits for first connections, with some cores idle | 13 | 623 | 4.49 | 0.37 s |
| As in `7d2f788`, with no core idle | 13 | 630 | 5.13 | 4.3 s |

The second column is from before the flap. It mostly shows how the machine's speed wandered, so the first row overstates the gain. `narrow.toml` took 630 and 635 µs, and 4.0 messages, on the first draft.
So `wide.toml` costs 1.0 times its CPU, and 1.1 to 1.3 times its messages.

The fair comparison is the half-size run, which we made beside the one above, on another 8 cores. The second draft acknowledged 11,000 to 12,000 reports a second throughout, and its worst second was 1.3 s.
On 10 cores, we then stopped all traffic between servers for 5 s. `7d2f788` passed, but took until 16 s after the flap to have a p99 near 1 s for good.

The simulation has no handshakes, but shows the rest (`tests/congestion.rs`). These are 10 s of 60 servers, each of which sends 40 to 400 ms late.

| | Frames | Links used | Most servers out of the routes |
|---|---|---|---|
| With no delay | 73,400 | 1,792 | 0 |
| Before | 117,700 | 2,936 | 8 |
| After | 82,300 | 1,880 | 1 |

## What failed, and what is left

- **A median over links** let one site with half of the servers pass its slow uplink off as congestion. It is now a median over sites.
- **The longest batch interval for every lightly loaded server during congestion** made others wait 2.6 s in the simulated surge, so we dropped it. Congestion now only stops two rules that shorten the interval.
- **A longer handshake timeout for everyone, or one that doubles for each peer,** would delay every heal of a partition. We did not build either.
- **Narrow links still do not recover.** In simulation we gave every uplink 75% of the mean need for 3 s, and then 125% of the greatest. Before, all 60 servers were still unhealthy 20 s later. Now 12 to 14 are,
  and the median report waits over 1 s. We suspect the probes and suspicions that go to and from a slow server, and the padding of its trial. That is [bug 107](bug-107-three-overloads-outlast-their-causes.md).

## What a quiet server spends

Run side by side, `narrow.toml` took 528 and 482 µs a report at `e0146a7`, and 635 and 630 µs on the first draft. Of the 2,800 more samples in one pair of profiles, 700 were the log's thread, which now
[syncs twice](damaged-logs.md). About 1,700 were in the loop's own code, where no function stands out: each of 150 to 200 turns a second visits every replica, with cold caches. Timers, scrubs and the other threads came to under 1%.
To visit only the replicas that a turn has touched is the next thing to try. **We have not won that 20 to 30% back.**

We removed two small costs. A server built its whole status at every tick, with a sum over all its receivers, and needs it once a second. And rustls made a P-384 key for each dial, which no server used (`88bb6e0`).
