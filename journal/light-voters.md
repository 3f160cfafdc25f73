# Light voters: two of five are sent no reports

## The problem

At the target, traffic between sites would cost about fifteen times what the servers do. Once [a compaction sent nothing](compaction-without-the-network.md), a report of 113 bytes still sent 523,
and nearly all of that was four copies of its entry. An ack needs only two of them. The aims were 380 bytes with `wide` and 270 with `paired`.

## Who counts

| Option | Result |
|---|---|
| Two voters are sent each entry's header, and count towards commits | A spike that only bounded the gain. An ack would rest on fewer than three disks. The model finds that in about 1,600 states (`HeadersCount`) |
| They are sent headers, and count only for the entries whose reports they have | Not built. It needs a second rule for votes, logs with holes in their reports, and a way to fill those. Sessions have a running hash, so such a voter must fetch checkpoints all the same. It would stand in sooner after a failure |
| **They are sent nothing, and *rest*** | Built. To Raft they are followers that are behind, so no rule for a commit, a vote, a proof or a blackout changes |

A voter counts only as far as it has synced. Any three voters include one that has every acknowledged report, and that one votes for no shorter log. So whatever loss of disks or sites leaves three voters
loses nothing, as before. What is new is that a log often stands for reports which its disk lacks, so the model now follows the reports too. It checks that three disks have them at each commit, and that one always does.

| Scenario, with light voters | States | Result |
|---|---|---|
| Any three faults, and a new leader | 2,744,020 | Loses nothing. It does if a checkpoint displaces a log's reports, or if three disks are lost |
| Any number of reboots and of empty or old disks, within the limit | 344,890 | Loses nothing |
| Proofs; a move; an absent voter | 251,024; 3,625,097; 190,323 | Loses nothing |

## When they rest

One rule serves for every case: they rest only once nothing else has happened for 2 s, and anything else wakes them. A woken voter is sent all that it lacks, as any follower is.

| They are woken by | Because |
|---|---|
| A voter that restarts, closes its connection, or is 200 to 300 ms late | Commits need the three, and a light one that is down leaves no slack |
| A new leader, a move, a split, or a disk that is low or slow | Those wait for all five, or may need any |
| A revocation, an erasure, the start of a compaction, or new holders | Every disk must act on those before the next flush |
| 3 s with no report | No flush is coming, and there is nothing to save |
| A flush of under 64 bytes for each of the shard's sessions | The checkpoint would cost what the entries do |

After each flush they fetch the leader's checkpoint. That was 0.7 bytes a report with 4,000 vehicles in the shard, and 15 with 100,000. It grows with the vehicles, so a shard of a million saves little, and one of more does not rest.

## Their parity

| Option | Bytes between sites | Result |
|---|---|---|
| They make it from the three parts, as in a repair | 237 more (that of a compaction, which fetches the same) | Not run |
| Two full voters also build their pieces of each flush, and they copy those | 346, and 237 more at the compaction | Built first. It needed a checkpoint to be served before it was saved. Then holders of parity came to compact from what they keep of each flush, which a light voter never sees |
| **The three keep each flush whole. Two of them make the parity of the compaction, and the light voters copy that** | **340 in all** | Built. Parity crosses once, and storage needed no change |

The first guess was that a light voter must hold a piece of every segment. But a flush lasts only until its compaction, and three copies survive the same two disks.
Each piece of parity has another builder, so one faulty server spoils at most two pieces of five.

## Bytes

These are of `between-sites`, in one run each of a development build on a busy machine. They leave out TLS, TCP and IP, which add about 4%. Each run ended with a compaction of all its history.

| For each report of 113 bytes | Aim | Without | With light voters | Of those: entries, parity |
|---|---|---|---|---|
| `wide` | 380 | 523 | 340 | 252, 80 |
| `paired` | 270 | Not run | 219 | 129, 81 |
| Kept, once compacted | No more | 197 | 197 | |

The runs were on a tmpfs, so the bytes written were not measured. Compressible reports were not run.

## The wait

`cargo run --example stalls -p wrenfield-simulation` times how long one shard commits nothing, at 5,000 reports a second, on links of unlimited width. These are simulated milliseconds, on one seed.

| Fault | Without | 40,000 reports into a flush | 150,000 |
|---|---|---|---|
| The leader is killed | 170 | 175 | 220 |
| It loses power | 170 | 415 | 485 |
| A full voter is killed | 20 | 165 | 275 |
| It loses power | 20 | 425 | 495 |
| Both full followers do | 25 | 425 | 505 |
| A light voter does | 20 | 15 | 20 |

A voter that rests is promised no frames, so it misses its leader only by heartbeats. The rest of each stall is the 200 to 300 ms in which a full voter becomes late, and then the catching up.

`workloads/light-voters.toml` ran once each way with real servers, and every check held. The machine was far short of cores, so these show only the direction.

| Worst second's p99, ms | A full voter is killed | One is paused | The leader's site is cut off | Two come back empty |
|---|---|---|---|---|
| Without | 436 | 279 | 999 | 223 |
| With | 2,310 | 2,195 | 2,753 | 1,327 |

With a fault every 20 s the light voters saved nothing: 721 bytes of IP a report against 715, before the last compaction.

## Storms

Eight storms in 31 have light voters, and so does every seed from a million on. Seeds 1,000,100 to 1,000,299 passed, with over 3,000 wakes among them. They also had the relay, but it is used only while no voter rests.
Storms of restores with light voters have hardly been run.

## The decision

They are a setting, `wrenfield redundancy light`. The aim for a server's death is 250 ms in all, and the stall alone is twice that. The other prices are:

- Two lost disks can leave one copy of the reports since the last compaction, until the others have caught up. A third can lose them all, where otherwise a restore or an unsafe recovery usually finds a log that has them.
- A wake sends each light voter up to a flush, at once, through the leader's uplink.
- A graceful restart of a full voter stalls its shards as a kill does, since a leader is not told that a follower is about to stop.
- A compaction needs room for two pieces on each builder. It waits while one lacks that.
