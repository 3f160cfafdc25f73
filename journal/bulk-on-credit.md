# Bulk on credit

## The problem

The group was fast in calm, and collapsed when anything else wanted its links. With 50 Mbit/s a site, a backlog of 1.4 million reports made other vehicles wait
for a minute, and so did the rebuilding of one disk. Overload control had nine mechanisms, and all of them watched one thread or memory. Three things then fed the collapse:
a packet was forgotten after 3 s, each retry crossed the links again, and a full link was taken for a slow server.

## The options

| Option | Why not |
|---|---|
| One budget of bytes a second for each server, cut by its worst resource | Which link? By the worst, one slow neighbour stops all bulk. By the median, a narrow link to one site is missed |
| Tokens for each follower at the leader, as in CockroachDB | The backlog has crossed a link before it is refused, and a fixed number of tokens is a rate |
| Credits that leaders hand to receivers, as in Breakwater | It needs a message and a table at each leader, and nothing works while versions are mixed |
| **A window at each sender, sized by its own round trips** | Chosen. Only this one was built |

The time from a batch to its verdicts is what a fresh report waits, so a receiver can hold that very figure to a target. The same controller (`types/src/credit.rs`) serves
a follower that is catching up, and copies of history. It is a relative of Vegas and Swift. A verdict does not wait for the two slowest followers or for flushes, so the leader reports those as a lag.

It replaced the classifier's allowances, the backlogs' share, two of the shedder's three lanes, and the leader's token bucket.

## What it gives

`surge.toml`, cut to its 12 million backlogged reports and 36 s. Release builds on a quiet 32-core machine, alternately, three times each. Both had the mended driver.

| | `fb4886eb` | With credit, before the last tuning below |
|---|---|---|
| Other vehicles' worst second, ms | 2,916; 1,925; 7,078 | 643; 545; 627 |
| Cleared in, s | 11.0; 24.4; 23.4 | 14.7; 19.3; 12.5 |
| Peak memory of a server, MiB | 937; 960; 986 | 883; 805; 912 |

The host was short of cores in the second pair of runs, and in the third of `fb4886eb`. The worst second was always one of the surge's first three, in which the drill's router dropped over 100,000 datagrams.

These ran once each, with a development build, on a machine whose load was over 100.

| | At 470dfff1 | With credit |
|---|---|---|
| `wan-backlog`: others' worst second; cleared in | 64 s; 315 s | 553 ms; 72 s |
| `backlog-on-finite-links` | Minutes; never | 516 ms; 128 s |
| `wan-rebuild`: the worst second, which is the crash's own | 40 to 71 s | 1.6 s |
| `all-disks-slow` | 27 s | 21 s, before the last row below |

Both runs with backlogs still failed their final audit, whose reads timed out: [bug 389](bug-389-large-reads-fill-narrow-links.md).

## Each change by itself

Unless a workload is named, these are from the simulation: 1,000 vehicles on ten servers, of which 100 bring 1,500 reports, with 400 kB/s a site.

| Change | Without | With |
|---|---|---|
| Credit may fall below one packet, and grows by a part of one | At 150 kB/s, not cleared in 300 s | At 200 kB/s, cleared in 26 s, and others waited 270 ms |
| A server that sends bulk is busy, and so not slow | 334 elections and 6 s | 1 election and 878 ms |
| Protocol 4's full packets are backlogs, whatever came before them | 878 ms | 213 ms |
| A retry is forwarded without what is on its way (syncs of 1.2 s; 6.9 MB in calm) | 13.9 MB | 11.9 MB |
| A shard whose commits are slow is pinged, so that its route stays | 11.9 MB | 6.8 MB |
| All flows rest together, by a shared clock (eight flows on one link) | The queue crept to 171 ms | 75 ms |
| A refused fresh packet earns credit for those catching up (four times the capacity) | About 2,200 saved a second | About 2,600 |
| 1,024 appends in flight, not 256 | 256 is 3.2 s of batches, and a commit in `all-disks-slow` takes up to 4.8 | Not timed alone |

## Wrong guesses

- **That flows which share a queue would rest together by themselves,** since they last saw it empty together. One that starts late never saw it empty. It takes the queue for distance, and starves the rest until all rest at once.
- **That a resent batch should give no sample,** as in TCP. A lone vehicle on slow disks then had every batch resent, so its lane never learnt the new round trip.
- **That a vehicle on protocol 4 which was heard a moment ago is catching up.** A backlog often begins with a short packet.
- **That a gate could be a plain queue.** Radios reorder. A packet that passed before its predecessor met a gap, and so did all that were queued behind it, while the resent one was refused. Queues are now sorted, a late predecessor may overdraw, and a gap empties its session's queue.
- **That a refused fresh packet should wait longer,** to bring more reports. At four times the queue's delay the fleet fell silent together, and the first 5 s saved 744 a second, against 1,801.
- **That credit could double in a round.** The least delay of a round is that of the head of its burst, so it overshot. With growth of 1.4 at most, a first credit of two packets and a smaller overdraft, 16 of 16 simulated surges kept their bounds, against 6 of 10.

## Tests that changed

`so_does_four_times_the_capacity` gave the queue as long as the group's mean rate would need. On its routes one server has 31% of the reports, and ends last: at 66 to 68 s, against that deadline of about 61.
The code before this change failed there too, since [bug 386](bug-386-a-resumed-process-sealed-with-the-same-nonces.md) had changed the routes that its seed draws. The test now runs twice. Even routes keep the old deadline.
The uneven ones are held to the same formula for their busiest server, which is **a later deadline than before**.

A follower that lacks eight entries of 8 MiB now gets one in each round trip, so its test runs more of them. The unit tests of the mechanisms that are gone went with them.

## What is left

- Reads are not on credit, and `overload/query_limit.rs` still has absolute rates. A checkpoint is fetched in one piece, and uploads to the archive keep a fixed rate.
- A vehicle does not find its own link's rate.
- The storms have no narrow sites, and do not check that fresh reports keep flowing. `tests/flow.rs` does, for scripted cases.
- A follower's credit rests by its leader's own clock, and not the shared one.
