# The full size

**Problem.** Simulation and 480 processes on one machine said that the design scales. Only 480 machines could show it under the brief's load.
[The first version's figures](the-first-version-measured.md#on-separate-machines) has the figures. This is what it took, and what went wrong.

**Getting the machines.** Two requests, for 556 machines and for 152 larger ones, failed for want of capacity. Later we asked in three steps, of 84, 180 and 240,
each spread over all 60 sites so that we could have stopped at any step and run several servers to a machine. All came, in 21 minutes.

**Making the faults on time.** An order could take half a minute to reach 504 machines, and the partition lasts 20 s. So each machine made its own part, by its own
clock, with an `nft` rule that drops on arrival. All 480 cut and healed within half a second of the times in the workload.

## The network was not whole

At this size the provider opened a tunnel between two machines only on demand, and closed it after half a minute unused. Some machines were very slow to open theirs.
We had each machine ping every other once in 20 s, and still 18 lacked some of their tunnels a minute before time 0, 14 as the flap began, and 6 at the end. We played the
run on that network, and left none of them out.

In calm it did not show: outside the flap and the faults the worst second's p99 was 133 ms. A server then needs little beyond its own site and its shards' replicas.

In the flap, **some vehicles waited all 41 s**, until their routes went back. The p99.9 of every second stayed under 660 ms, so they made less than a thousandth of the reports.
A receiver that cannot reach a leader goes through another of the shard's replicas, and that covers a missing link or four. But one of the two worst machines was in a cold site, and
half a minute into the flap the provider's list of silent links had it cut off from about half the group, including all five replicas of at least one shard. It stayed healthy, rightly,
since it reached its own site's shards. We did not trace the waiting vehicles to it, so this cause is likely and not shown. At 120 servers the flap's longest wait was 0.35 s.

No promise was broken. We saw two cures:

| Cure | Costs |
|---|---|
| After all five replicas, try any peer in our own site as a go-between | One more hop, only then. It does not help when a whole site is cut off |
| Declare ourselves unhealthy when far shards do not answer | One dead region would make every server that has one of its vehicles unhealthy |

We built the first, after this run. In simulation a report from such a server used to wait out the partition, and now gets through in a few seconds, and the next in under one.
It has not met a real network that failed in this way, so [deploying.md](../docs/deploying.md) still says to check that every server has connected to every other.

## Again, after the beat and the cuts changed

At `cc7b2bf` we repeated the run of 120, once, on new machines. Every path was open from the start, and every fault came within half a second of its time, or 0.7 s for the dead site's
power, by when it was already silent. It held all 12 checks, and the three failures cost what they had before. CPU fell from 106 to 59 µs a report, which looked like a great gain.

It seems to be mostly the machines. We kept 30 of them and played `flap.toml` six times, with the two binaries in turn, each on a newly founded group. The old binary took 4.7% of a core in calm there,
where it had taken 7.8% on the earlier machines, with 30 queries a second besides. The new one took 3.8%. Over whole runs it saved 13% of the CPU and 18% of the messages, for 19 ms more at the calm median and 28 ms at the p99.
During the flap itself it saved only 4%, as we should expect: a server that has far reports [keeps the quicker beat](the-beat.md#spending-the-slack) for them.

All six held the 10 checks that this workload gives evidence for, with no handshake. [The first version's figures](the-first-version-measured.md#on-separate-machines) has each run's figures.

## Other runs

These five-minute runs were on other machines than those in performance.md. Each held all 12 checks, and its flap caused no handshake.

| | 30 servers, `ebfe490`, no beat | 30 servers, `47fe9a8` | 30 servers, `98795b3` | 120 servers, `fedc3ea` |
|---|---|---|---|---|
| Calm wait, p50 / p99, ms | 27 / 84 | 41 / 76 | 43 / 77 | 56 / 122 |
| Flap: worst second's p99, ms | 412 | 313 | 203 | 227 |
| Rekey and partition: longest wait, s | 24.1 | 23.0 | 22.8 | 23.0 |
| Dead site: longest wait, s | 2.47 | 2.51 | 2.45 | 2.53 |
| Server CPU a report, µs | 112 | 58 | 70 | 41 |
| CPU from outside, % of a core | not read | 36 | not read | 32 |
| Messages / bytes between servers a report | 2.65 / 906 | 0.55 / 718 | 0.54 / 717 | 0.54 / 741 |

One more reached its end, just before the run of 30 in performance.md and on its machines. It held every check and met every aim, at 97 µs a report, but our power losses
came 23 s late and missed the partition, so we ran it again. It does show what the partition costs alone: the longest wait was 6.6 s, not 22.

The run at `47fe9a8` had two calm seconds among its first eight with a p99 of 729 and 868 ms, which we did not trace. Two more starts at 120 did not reach time 0. In one, two machines
could not reach their peers and had to be replaced. In the other we had left too little time for the handshakes.

**CPU at 120 went from 41 to 106 µs a report** between `fedc3ea` and `98795b3`, and we have not measured the two side by side. Part is the machines: the flap alone, at `fedc3ea`,
took 35 µs on one set and 58 on another. Part is that the later commit sends 0.91 messages a report where the earlier sent 0.54, for 40 ms less on the calm p99.
