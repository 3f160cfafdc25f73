# Bug 3682: early copies prolong a stall

Status: open. It costs time only, and 0.3.0's firmware does not have it. We found it while [tracing the ceiling](why-the-ceiling-collapsed.md).

A vehicle whose ack is late sends up to three copies to further addresses. Those reach other servers, which cannot know that the original is alive, so each is forwarded, judged and acknowledged.
If all servers are late together, that is up to four times their load, and it keeps them late until vehicles are refused or have spent their budgets.

In the simulation, five servers that are three fifths busy all stall for 150 ms. Each row is one run.

| Vehicles | The worst second's p99 | Seconds with a p99 of about 1 s or more | Refusals a second, over 8 s |
|---|---|---|---|
| 0.3.0's timing | 225 ms | 0 | 0 |
| Copies by other ports of one address | 384 ms | 0 | 0 |
| Copies to three further addresses | About 3 s | 5 | 821 |

On separate machines, two seconds after the step to 692,000 reports a second and before any refusal, four servers sent about two acks for each report that they saved.

| Option, by argument | Why not yet |
|---|---|
| A server that is behind drops what comes by a further address | The survivors of a dark site are behind just when its vehicles need those addresses |
| One copy in place of three | It [triples the wait](stepping-round-a-dead-path.md#three-at-once) beside two dark sites, and still doubles the load |
| A receiver sends a receipt for a packet that it has held for long | It is a new datagram, and a stalled server sends none |
| A copy says that it is one, and is shed first, in silence | It is the most promising. It changes the wire, and needs the failures measured again |

## Marking copies, tried (bug 4001)

A tester at the limits found the same with no stall: when a site goes dark amid a backlog, new firmware waits 3 s where old firmware waits 0.8. So we built the last option, as an extra of type 7, which 0.4.0's servers would ignore.
It marked every early copy but an urgent one and that of a try of home. These are the worst second's p99 in the simulation, one run each. In the second column 200 of 3,000 vehicles have 65 reports each, and one of five servers dies a second later.

| A marked copy, while input has waited | The stall | A dark site amid a backlog |
|---|---|---|
| Is served, as now | 2.8 s | 3.8 s |
| Over 40 ms, gets a Busy | 2.3 s | 3.7 s |
| Over 40 ms, is dropped in silence | 1.6 s | 3.0 s |
| Over 15 ms, is dropped in silence | 1.5 s | 2.8 s |
| No copies are sent | 0.2 s | 2.5 s |

Silence beats a Busy, which doubled the refusals. But it only halves the stall, so the wire was left alone. The simulation charges a quarter of a report's cost for reading a packet, so by arithmetic three dropped copies still take a server from 60% busy to 105%.
The load must be cut at the vehicle too: for instance one copy first, and the other two only if it also goes unanswered. A mark does nothing for 0.4.0's firmware. Nothing here was measured on real servers, and what share lands on the drivers is still unknown.
Copies do now stop while round trips take over a second, which was part of [bug 4002](bug-4002-retries-kept-a-shared-link-full.md).

A fleet avoids it by using one address. It then waits for routes when a site goes dark.
`known_issue_3682_a_short_stall_stays_short_if_copies_go_to_further_addresses` is expected to fail.
