# A quota for each vehicle

**The problem.** Nothing limited one vehicle. With 10 Mbit/s of one-byte reports it saved 380,000 a second, which is the load of the whole
fleet, on the five servers of one shard. The threat model said so, and no workload or simulation had a vehicle that misbehaved in this way.

**Where to count.** Only a shard's leader sees all of a vehicle's traffic, since routes may spread its packets over any number of servers.
A limit at the receivers would be 480 limits. So the leader counts, and only what it saves: if it counted packets, whoever can capture
one could replay it and use up the vehicle's quota.

| Option | For | Against |
|---|---|---|
| A bucket in the session's replicated state | Exact across failovers | 8 more bytes in every session snapshot, and work for every follower |
| A fixed table of buckets, indexed by a hash | Bounded memory | A greedy vehicle throttles whoever shares its slot, or is forgotten when evicted |
| **A map, in the leader's memory, of the buckets that are not full** | Nothing in the log. An ordinary vehicle's entry is gone at the next tick | A failover forgets it |

These were weighed on paper, and only the last was built. What a failover forgets is one backlog, 51 MB at most by default, and a vehicle cannot cause failovers.

**One bucket, not two.** The quota has a rate in reports and a rate in bytes. A packet costs the time that the stricter of them would take
over it, so the whole state is one timestamp, as in the generic cell rate algorithm. This is a little stricter than two buckets for a vehicle that
alternates between many short reports and a few long ones.

**Packets are taken whole.** Saving part of a packet would need a new kind of ack. Instead a packet is taken if the bucket is not yet overdrawn,
and the next waits for what it overdrew. The refusal is the "busy" ack that vehicles already obey, so the wire did not change for this.

**A wrong first thought** was to test the quota after the test for a gap. The packets in flight behind a refused one would then each have been
held for 100 ms and refused as gaps, and `wrenfield vehicle` would have blamed the link.
