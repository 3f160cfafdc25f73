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
