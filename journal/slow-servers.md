# Slow servers: who judges, and how leaderships leave

## The problem

A dead server was routed round in a second, and a slow one never. On 30 machines at `e0146a7`, one server that sent 300 ms late held the whole fleet's p99
at 4.5 to 11 s, and one held to 3 Mbit/s at 20 s and growing. `workloads/gray.toml` shows the same on one machine. Our fault tests had only dead servers, cut
links and slow disks, and a slow disk is the one kind of slowness that a quorum hides by itself.

The aim was that the p99 is over 250 ms for at most 3 s, and never over 1.5 s. That leaves about half a second to decide. A server that needs 5.6 Mbit/s and
has 2 adds 1.8 s to its queue each second, routes take 0.5 s to follow, and a vehicle's third retry comes 1.2 to 1.5 s after its report.

## Who judges

| Option | Why not, or why |
|---|---|
| The server itself | It cannot tell "all my links are slow" from "everyone is slow" until peers' news arrives, and that news is late too |
| The control group, from check-ins, as TiKV's placement driver does | A second for each check-in, over the slow link. And no report may depend on the control group |
| The router, by the lateness of its probes | Real anycast has no such router. It would also have acted outside any cap |
| One-way delay, from the group time in each frame | Group time follows the fastest clock, so it has no fixed offset to subtract. It also misses a server whose *incoming* link is slow |
| **Neighbours, by round trips, each comparing its own links** | No message needs the slow link. A judge that is itself slow sees every link late, and accuses nobody |

Only the last was built. The others fell on paper, for the reasons given.

## How leaderships leave

A hand-over needs the successor to hold the whole log and then to get an order, both behind the queue. Letting a suspicious follower campaign does not work
either: the leader goes on appending, so the candidate's log is stale by the time that it is compared. And one follower that stops listening by itself only
becomes a lost copy. So suspicions are shared, and followers act when three of them agree, which is exactly when they can elect someone else.

## A leader whose disk hangs

We had written that a quorum hides a slow disk by itself. That is true of the log, and not of flushes. A leader whose flushes hung kept its memtables, refused
backlogs at two and every report at fourteen, and went on leading four sound followers for as long as it lived. Pulses told only of the log's syncs, which were prompt.
With the whole disk hung it was no better in sites of 2, 2 and 1 with a server away: a judge needed two freshly timed links outside the leader's site, and had one.

| Option | Why not, or why |
|---|---|
| A watchdog takes the server out of service after a fixed time, as CockroachDB does for a stalled disk | A limit short enough to help would stop all five at once under a shared stall or overload. A disk just inside it is never caught |
| A leader steps down whenever it has been refusing reports | At twice capacity every leader is refusing, so leadership would go round and round |
| The leader compares its flushes with its followers' inventories | The bound on memtables is the whole server's, so a quiet shard is refused because of a busy one, with no flush of its own to compare. It would also be a second detector |
| **Pulses tell of the oldest unfinished flush or checkpoint, and neighbours judge that as they judge syncs** | Chosen, and the only one built. `status`, the alert, and the rule that a slow server is not handed its shard back all follow with no new code |

Three things keep leadership from wandering, and each has a test in `simulation/tests/hung_disks.rs`.

- **A judge compares with its own disk,** and not only with the median. The five replicas of an overloaded shard all stand out among idle neighbours, but not among
  themselves. Those neighbours may still name them and move routes away, within the cap, which costs no report.
- **It remembers its own worst flush for a minute or two.** Otherwise, after a stall that all five shared, the first three to recover would depose the leader. The price
  is that a leader which stays hung after such a stall is replaced only when it has been hung three times as long. At first it forgot its own last *sync* after a
  second, as its pulses do. An overloaded shard writes in bursts, so the followers that finished first then deposed a leader whose syncs took 1 s to their 0.6 to 0.9.
- **The leader hands over to one of its accusers.** A server whose log hangs cannot win an election, but one whose flushes hang can, so a takeover could pass a shard
  between two such servers. With takeovers, 5 of 8 simulated seeds had a case that needed more than one election, and one needed ten. With hand-overs none did.
  A disk does not delay a hand-over's messages, so takeovers are now only for slow links.

By their limits, a hung flush is acted on after about 6.5 s, and a hung log after about 2 s. Reads and repairs that hang are not timed here.

## Coming back

A narrow link looks perfect once the load has left it. A fixed penalty would have to guess how long the fault lasts, and each wrong guess costs vehicles
another bad second. So the server proves itself with padding first. A starved CPU has no such trial, and an idle disk none: they rely on the doubling wait.

## What we got wrong

| Wrong guess | What showed it | Now |
|---|---|---|
| Echo the oldest pulse that has not been echoed | By reading: one that was read just before a freeze counts the freeze as time held, and hides it | The one that took longest is echoed |
| Any late pulse is evidence | 105 of 500 simulated storms never healed. Their networks reorder 2% of frames by up to 3 s | A pulse that was overtaken is ignored |
| A busy server uses most of a core | 15 times the load on an oversubscribed machine ejected 5 of 10 servers within 2 s, past the cap of 2. None of them could get that much CPU | A late loop with a heavy load is busy too, and the control group hears of slowness at once |
| A single stall never counts | By arithmetic: with a freeze of 400 ms in every second, a verdict after the second one reaches the routes just after the third begins | One stall of 300 ms is enough... |
| ...and always counts | A simulated group in which each server stalls in turn held 21 to 33 elections a minute, where it had held almost none | ...unless the others have lately stalled for half as long |
| Suspicions reach the slow server quickly, since only its sending is slow | Held to 3 Mbit/s *each way*, a server heard the verdict after 4.6 s, and the p99 was 7.2 s. We take it that suspicions queued behind entries, and lapsed one by one | A suspicion lapses only while its sender is heard. A server whose every round trip is late, unlike its neighbours', leaves by itself: after 0.3 to 0.5 s |
| A trial at 1.25 times its output is enough | That server passed it, came back during the fault, and was ejected again | Twice, with headers counted |
| A choked server may return as soon as one round trip is on time | It said that it was healthy for 0.1 s in one run and 1.0 s in another, in mid-fault | It stays out for as long again as it was choked, up to 3 s. This came after the runs below, and no test isolates it |
| A late loop means a slow CPU | A disk held to 20 operations a second was named as one | The neighbours' symptom comes first |
| A judge that is itself slow sees every link late | Three servers behind one uplink of 150 ms each way had the other sites' servers named slow. To each, its two prompt siblings made the median prompt. The simulation slowed servers one by one, so siblings lagged too. With a site's uplink as a fault, 10 of 24 runs over six layouts blamed a sound server | Round trips are compared only with those to third sites |
| A link with no new round trip has no lag | 5 of those 24 still did. A link's lag was forgotten after two ticks while it counted as fresh for 250 ms, so a late link that was seldom timed looked prompt | Its last round trip stands. None of the 24 blames a sound server. On real processes in sites of 3, 2 and 1, sound servers were ejected in 4 runs of 6 at `40f9010`, and in 0 of 7 with both changes |

## `gray.toml`, on one machine

Each cell is the worst second's p99 in ms, and for how many seconds it was over 250 ms. A report counts by when it fell due, so the second before a fault
can be among them. The machine was shared, with a load average of 30 to 110 on 32 cores, so only large differences mean anything.

| | Before, `c71aa1b` | `3ceef7e` | `3ceef7e` again | `478936f` |
|---|---|---|---|---|
| 300 ms late | 754, 27 s | 758, 2 s | 930, 2 s | 758, 1 s |
| 2 Mbit/s | 26,083, 27 s | 1,409, 2 s | 1,458, **4 s** | 1,409, 1 s |
| Syncs of 800 ms | 249, none | under 200 | under 200 | under 200 |
| Frozen 400 ms in each second | 494, 26 s | 1,286, 3 s | 483, 2 s | 475, 2 s |
| Calm p99 | 139 | 153 | 146 | 143 |
| CPU a report, faults included, µs | 87 | 74 | 67 | 75 |

**The narrow link has little margin.** Its wait is the vehicles' third retry, which is the first to come after the routes have moved. One shortened run, made
beside a build, reached 1,597 ms. Both runs of `3ceef7e` also had a p99 of 220 to 290 ms from 77 to 81 s, long after that server was ejected. We did not find
out why, and have not seen it at other commits. Other changes landed between these commits, so the last two rows do not isolate what pulses cost.
An idle server took 0.57% of a core before this change, and with it.

## On 30 machines

[`regions/gray.toml`](../workloads/regions/gray.toml): 25,000 reports/s on one-core virtual machines with 1,500-byte packets, in two regions 70 ms apart and 6 ms across.
Routes took 1 s to follow, and the drivers added no radio link. Traffic passed through a tunnel on the same core, and processors may differ by a factor of two.
Faults began 5 to 14 s later than the file says. The first column is from an earlier set of machines, and we did not try the added faults on that code.

| One server of 30 | `e0146a7` | `3ceef7e` | `15f25f4` with the change of `fe59b75` |
|---|---|---|---|
| Falls silent and loses power | 0.8 to 1.5 s | 1.42 s, 2 s | 1.40 s, 2 s |
| Is paused | 0.8 to 1.5 s | 1.40 s, 2 s | 1.40 s, 1 s |
| Sends 300 ms late | 4.5 to 11 s, throughout | 1.06 s, 2 s | 1.42 s, 2 s |
| Is held to 3 Mbit/s each way | 20 s, and growing | 7.21 s, 10 s | **2.44 s**, 3 s |
| Loses 5% of what it sends | | 0.35 s, 1 s | 0.36 s, 1 s |
| Loses 20% | | 0.62 s, 2 s | 0.77 s, 3 s |
| Has its disk held to 20 operations a second | | 0.12 s, none | under 0.13 s, none |
| Its whole site sends 300 ms late | | 1.43 s, 2 s | **1.96 s**, 2 s |
| Is down, and two of its shards' other replicas are killed and restarted 1 s later | Stopped until `remove` | 1.74 s, 2 s | 1.51 s, 2 s |
| Calm p50 and p99, ms | | 61, 104 | 58, 101 |
| Peak memory of any server, MiB | | 276 | 278 |

Both runs acknowledged all 11,995,747 reports and passed. The disks were not read afterwards. No server was ejected that had no fault, and the one that
lost 5% was not ejected either. We lost one region's record of a third run, of the later code. In the other region the narrow link cost 2.20 s and the slow
site 1.48 s, which a half of the fleet overstates.

**A narrow link and a slow site can still cost more than a dead server.** Routes leave a dead server 1 s after it dies, and a slow one 1 s after it has
been judged *and* its answer has crossed its link. The extra half second can be enough to miss the vehicles' third retry.
