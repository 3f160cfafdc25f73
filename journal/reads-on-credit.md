# Reads on credit

## The problem

Reads had controllers of their own, with absolute numbers, and both were wrong where it mattered.

- A server could await 2 MiB of pages from each shard, whatever the link. On links of 50 Mbit/s the final audit of a drill timed out: [bug 389](bug-389-large-reads-fill-narrow-links.md).
- The rate of queries was cut while the loop was 70% busy or waited for a core. A backlog keeps a loop that busy by design, so nearly every query was refused during one.
  On separate machines the second signal refused half of one server's queries in calm, with two of its four cores idle.

## Links

| Option | Why not, or why |
|---|---|
| A window of credit at the server that is called | Tried earlier. It does not know a page's size until the page has come, so the first burst is too large already |
| Credit at the leader, for whole pages | By arithmetic: each flow may always have one message out. Three servers with 27 peers each would put 20 MB on their site's link |
| One flow for each server, and not for each peer | Peers are at different distances, so there is no one base, and a slow peer would stop every reader |
| **Credit for each peer, at whoever sends the page, in parts** | Chosen. Only this one was built (`rpc/pages.rs`) |

It is one place for all three kinds of large message: a leader's page, a holder's page for a leader, and a range of a piece. An answer of up to 4 KiB goes at once.

- **A page that is begun is finished.** While it waits or travels, a repeat of its call does no work, and its reader is told that it is coming, so that the sender is not taken for silent.
- **Work is refused before it is done.** Once a page has waited 250 ms for a peer, reads that would make another of its kind for that peer are refused. Only a burst can leave one waiting for 1.3 s, and it then becomes a refusal. That is the one case in which work is thrown away.
- **The floor** is the controller's own, and on a narrow path a page is cut to eight round trips' worth, so that it arrives before its deadline.
- **A receipt is the answer to `WhatTime`,** which the previous release echoes. So credit works during an upgrade, though pages then go whole.
- **This flow may double its credit in a round.** A receipt follows a whole burst, so it measures the tail, where [a lane](bulk-on-credit.md#wrong-guesses) measures the head. Of 1,500 pages asked of a cold leader in simulation, 991 came within 200 ms with the lanes' growth, and 1,370 with doubling.
- **Pages count as bulk, which excuses a lagging link, only while they are backed up.** At first all did. An ordinary reader then kept a lossy server in the routes, in three seeds of four.

With development builds on a machine whose load was about 90, once each:

| | Failures of `read_back` before | Now | Other vehicles' worst second |
|---|---|---|---|
| `wan-backlog` | 946 to 989 | None | 381 ms |
| `backlog-on-finite-links` | 764 to 971 | None | 553 ms, during the backlog |

## The loop

| Option | Why not, or why |
|---|---|
| Keep the signals of CPU time, and raise their limits | No limit tells a backlog that would give way from fresh reports that cannot |
| A window of queries, sized by the controller | Queries come at random and wait for failovers, so a window that fits the mean refuses the bursts |
| One query in each turn, while input stands | Built first. A turn is then 80 ms or more, so that is a dozen queries a second, though all 1,700 would take a thirtieth of the loop |
| **While input stands, one query for every 64 reports applied** | Chosen |

Input *stands* once it has waited over 80 ms in every turn for 750 ms. A backlog gives way at 40 ms, so queries go ahead of it. At the target's load the floor is 2,900 a second, where 1,700 are asked.
Nothing watches the other cores any more. Workers and the API's threads have a lower priority than the loop, and their own queues shed by delay.

Gone with this are `query_limit.rs` and its twelve numbers, the reading of `schedstat`, the window of pages and its average, the window of ranges, and the leader's timers for saying that a disk was slow.

[What a query costs](what-a-query-costs.md) has the rest of the work on queries.

## Tests that changed

- The simulation's `Fault::Busy` now also reports that input waits 90 ms. The three tests that queries give way have the same assertions as before.
- The tests of a burst of 1,500 pages now make the burst twice, and hold the second to the old bounds. The first must end within 300 ms, since its credit starts small.

## What is left

A flood of small answers is not on credit. On a narrow link it can delay reports, and only the callers' connections bound it.
