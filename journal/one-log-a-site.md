# One log for each site, or one for each server

At 833 reports a second a server, a report cost 78 to 91 µs, against 18 at a dense load. The difference is events. In each batch, a site of eight sends 56 forwards,
56 verdicts, 32 appends and 32 acks, and all 40 of its replicas write. A trial with one log for each site had halved the cost.
That would need history to be placed apart from the voters, estimated at 3,000 to 5,000 lines, and a way to merge shards.

**We kept one log for each server, with history on its voters. A large site's quiet logs share their servers instead.** Frames go to a peer, and syncs to a disk,
whatever the number of logs. So the saving comes from having few leaders, and not from having few logs.

## The options

`workloads/share.toml` cut to 12 s, with a release build on a quiet machine of 32 cores. Each ran three times, in turn.
[The patch](one-log-a-site.patch) applies to 0703aeda. It turns the planner off, and counts received reports towards the batch interval, in every row.

| A site of eight has | CPU a report, µs | Frames a report | Bytes written | Median; p99, ms | Busiest server over the mean |
|---|---|---|---|---|---|
| 8 logs, 8 leaders, as before | 62, 68, 67 | 0.61 | 2,004 | 52; 80 | 1.1 |
| 8 logs, 2 leaders | 39, 47, 44 | 0.17 | 1,613 | 51; 78 | 1.4 |
| 2 logs | 37, 43, 41 | 0.17 | 1,514 | 51; 81 | 1.4 |
| 8 logs, 1 leader | 34, 34, 33 | 0.11 | 1,161 | 50; 75 | 2.3 |
| 1 log | 30, 32, 33 | 0.11 | 1,112 | 50; 77 | 2.2 |

Sharing servers gets all but 1.4 µs of the 34.5 that one log saves. A running group can get there by plain moves, and back when its load grows.

We had guessed that closed sets of five servers, which share all their peers, would do. The first row is that already: most of its frames are inside a site.

The rows with one leader leave three servers of eight with no replica. Only those that share a log with a server can tell that it is slow, so nobody would watch them.

## What was built

A site of five servers or more has one leader for each eight, and each other server follows as few leaders as it can. Five sites of eight then have
5 leaders and 35 links from a leader to a follower, where they had 40 and 160. The rows with one and two leaders have 20 and 40 links.
**This layout was not timed by itself.** We expect it to lie between those rows, which is short of 0.4 times the old cost.

| Question | Answer |
|---|---|
| When does it scatter? | When a server has had the work of leading 20,000 reports a second for a minute |
| When does it gather again? | Under half of that, by a peak that fades over a week, so a night moves nothing |
| An existing group? | `wrenfield placement --gather on`. In the planner's test, 199 moves of 200 replicas left 5 leaders and 37 links. That is a copy of nearly all history, so it is not automatic |
| 30 servers in 10 sites? | Unchanged. Its sites are small, and its load is dense |

It has costs. Some disks fill 1.6 times as fast. A leader's crash delays a whole site's vehicles, and a site's backlog goes through one leader.
A group that is founded under a heavy load has too few leaders for its first minutes. None of these was measured.
