# Parked vehicles

**Problem.** The target is 25 million vehicles on 30 servers, so a shard has about 830,000 sessions, and four in five report every five minutes. Three costs grew with all of them.

- Each flush copied every row in memory, compressed it and wrote it, with every name, on all five replicas.
- A new leader put every session in its table before it judged a packet. A former leader did the same to become a follower.
- Flushes were stretched to twice their size to make up for the first, which doubled the log that a new leader replays.

**Choice.** A snapshot has a base that flushes share, under a layer of the rows that have changed. A flush folds them when the rows that it has carried unchanged add up to the base, or when half of all sessions change each time.
That is the ski-rental rule, so it needs no tuning. On disk the base is a file named by its checksum. Peers and backups still get one layer, so no format but the local file changed.
Ids are hashes, so a row is found by its top bits in two reads, and the snapshot serves as the table of silent sessions. A leader evicts a session once its last record has been flushed.

| Option | Why not |
|---|---|
| Append each flush's rows to the checkpoint's file | A torn end and a damaged one look alike, and the log has been cut on the file's word |
| A stack of layers, as in an LSM tree | By arithmetic it writes 330,000 rows a flush at the target, against 410,000 for two layers and 830,000 before. Every miss would search each layer |
| Followers keep a leader's table ready | It is what [followers stopped doing](sessions-on-followers.md), for the CPU and memory |
| Let the table keep every session that has reported | It would double on the loop, up to 128 MiB |

## Figures

One shard of 703,000 sessions, of which 3,000 report, with its leader killed at 55 s and paused at 72 s. Release builds of the commit before this change and of this change alone, on 32 quiet cores, in turn, three times.
Each time, two such drills ran beside one of 10,000 sessions. The table has the worst second's p99 that the drill gives for each fault, in ms.

| | Killed | Paused | Worst second of the run | Peak memory, MiB |
|---|---|---|---|---|
| Before | 520, 549, 651, 885, 889, 918 | 635 to 811 | 750 to 1,040 | 254 to 257 |
| After | 422, 424, 432, 434, 463, 479 | 446 to 553 | 510 to 635 | 323 to 334 |
| 10,000 sessions, before and after | 424 to 481 | 436 to 524 | 500 to 618 | 169 to 183 |

Memory is worse in this short run. The likely cause, which we did not confirm, is that all 703,000 have just connected, and the shard now makes its first flush within the run, while it still has them all in its tables.

Rows written are counted by a test in `layers.rs`. With 200 vehicles that report, a flush writes 200 rows whether 1,000 or 40,000 are silent. If 100 of the 40,000 wake in each flush, it writes under a twelfth of them.
So vehicles that report now and then are not free: they cost about the square root of their number times their rate. A backup and a fetched checkpoint still have every session.

**Left.** A new leader still replays and hashes its memtable, which grows with reports and not with sessions. A split still copies every session while reports wait. A follower's table of counts, at 16 bytes a slot, keeps every session that has reported, and no table shrinks until its replica changes role.

## Tables of fixed size

We read each bound in the server and the daemon against 830,000 sessions and 36,000 reports a second for a shard and for a server. This is arithmetic, and we changed none of these.

| Table | Holds | At the target |
|---|---|---|
| A receiver's pending packets | 200,000 | 5.5 s of them. A verdict that is later is lost, and its vehicle retries |
| Its window of recent packets | 7,000 to 14,000 | 0.2 to 0.4 s. It only spares shards some replays |
| Hellos being worked on | 2,048 | 1.5 s of 2.5 million reboots in a minute |
| A leader's withheld verdicts, and its uncommitted entries | 200,000, and 8 MiB | 5.5 s, and about 2 s |
| Its last refusal of each session | 4,096 slots | One session in 200. In an overload, `wrenfield vehicle` will mostly show none |
| Its alarms | 8,192 a shard | A loss that touches 1% of a shard fills the list |
| Its meters of quota and handshakes | Only those that are not full | About 3,600 and 5,600 |
| A checkpoint that a peer takes | 2 million sessions or more | Shards split at 1.5 million |
| Blocked names | 4,096 | Only for vehicles that were never registered |
| Shards | 16,384 before splits stop | Under 100 |
| Unwritten flushes | 14 a server | 900 MiB at worst, beside about 900 MiB of sessions and names for five replicas |

The authority's ledger grew with the fleet too: a command about one vehicle indexed all of it. It now reads every line and keeps those that it needs. `register` and `enroll --csv` still hold the whole list.
