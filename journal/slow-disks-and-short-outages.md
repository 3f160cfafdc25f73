# Slow disks and short outages

After [credit](bulk-on-credit.md), `all-disks-slow.toml` still stopped acks and waited 13.4 s, and two faults cost more than they had at `470dfff1`.
The drills here are single runs of the dev profile on a crowded machine. Their waits are mostly injected delay, or steps of a vehicle's retry timer. A wait is the worst second's p99.

## Every disk is slow

`strace` showed the cause at once. The waits were 4.8 s, which is four syncs, until the log moved on to a new file. That took five more syncs in a row, or seven with a reused file.
A shard's replicas hold the same entries, so they all did it in the same second, and no quorum hid it.

| The sync | Now |
|---|---|
| Closing a file that had just been synced | Skipped, unless the file was cut |
| Ours of the folder, before the engine's own | Left to the engine, whose panic is already caught |
| The new file's header, and its record | They go with the first entries |
| Forgetting and renaming a file for reuse | A slow disk makes a new file, and the purge deletes the spare |

We nearly left out our sync of the folder for a reused file too. That would have been a loss: the header's direct write zeroes its block, and a power cut could keep that under the old name.

Both syncs of a write are kept. But once a sync takes 25 ms, the record's goes to another thread and overlaps the next write. A report then waits for three syncs at most, not four.

| Syncs take | Before | After |
|---|---|---|
| 0.3 s | 1.3 s by calculation | 1.06 s |
| 0.7 s | 2.9 s by calculation | 2.26 s |
| 1.2 s | 4.9 s by calculation | 3.75 s |
| 1.2 s, at a new file | 13.4 s | 4.98 s |
| Whole seconds in a row with no ack | At least 4 | 1 |

**Three seconds of the 25 still have no ack.** The record has two copies, so only one can be written at a time, and acks come once a sync. All disks turn slow together, so all shards keep that beat.
To close those gaps would take a third copy, which is a new format, or staggered servers. Neither shortens a wait.

### Vehicles that fall behind meanwhile

We had suspected this of the 13.4 s, wrongly. It was a second fault. After a long stall every packet is catching up, so there are no fresh bytes to earn a floor, and credit takes rounds of 4 s.
With 1,000 reports a second offered, 20 to 700 were saved.

- A flow whose lag is far beyond any target, though it has sent next to nothing, now rests at once to learn its new base. It used to wait for up to 15 s.
- A gate then begins with as much more credit as its path's lag varies by. We first scaled every flow so. A follower's credit then took a queue for distance and made it longer, so only gates do.
- A packet that has waited 3 s at a gate is refused. It used to be saved after its vehicle had stopped believing acks for it.

In simulation, 1,000 vehicles that are 40 reports behind on syncs of 1.2 s were saved at 15 to 730 a second for 48 s. They are now saved faster than they report after about 30 s. That is still slow.

### Four of five restart

With syncs of 1.5 s, no ack comes for 40 s. Nothing is stuck. A start makes 11 syncs in a row, the first write 3, and an election, the marks and a grant of nonces about 11 more. **We did not shorten it.**

## Two crash while a third is away

The guess was the fence on an absent voter. It was the receiver. It dropped a retry whose reports were on their way, but kept the batch for only 1.5 s. If a leader came just after that, nobody had the reports until the next retry.
A batch is now kept for as long as retries are dropped on the strength of it. A restarted replica also greets its voters, which then elect a leader at once, or give theirs longer.

The drill was the last fault of `outages.toml` with 15,000 vehicles, twice for each time down.

| Down for | 1.0 s | 1.1 s | 1.2 s | 1.3 s |
|---|---|---|---|---|
| `470dfff1` | 1,630; 1,696 | 1,860; 1,794 | 1,827; 1,901 | 1,974; 1,974 |
| With credit | 2,720; 2,720 | 2,720; 2,900 | 2,900; 3,113 | 3,195; 3,195 |
| And the greeting | 1,655; 2,089 | 2,490; 2,769 | 2,769; 3,686 | 3,686; 2,998 |
| **And batches kept** | 1,597; 1,638 | 1,573; 1,597 | 1,597; 1,663 | 1,663; 1,630 |

## A leader that freezes for 400 ms

That is about one timeout. If it resumed between the pre-vote and the vote, it gave the voters entries that the candidate lacked. The vote still ended its term, and nobody stood again for up to a second.
The race is as old as the election. We did not find out whether anything had made it likelier.

A voter that has backed a candidate now ignores its old leader until the next tick. And one that refuses a candidate for a short log stands three ticks later, unless there is a leader by then.
To stand at once would disturb the many elections which such a candidate wins. To ignore the leader for longer would make more of its stalls into elections.

In simulation, with each of 15 servers frozen in turn, three had waited 739, 1,339 and 1,413 ms. The worst of the 15 is now 445 ms.
