# Sharing an overload

[A third of the full size](a-third-of-the-full-size.md) showed three faults. Queries were taken while reports were refused, a few vehicles waited for as long as the overload lasted, and a slowed server overloaded its sibling by leaving the routes.
Every figure here is from one run of the simulation (`simulation/tests/shared_overloads.rs`). **None of this has been timed on real servers.**

The simulation had hidden all three. A refusal cost only its reading, a query cost nothing, and a host took at least two thirds of a core or none. A refusal can now cost half as much as a saved packet, and a query as much as several.

## Turns

Real servers refused 30,000 packets a second while their loops ran for as little as 62% of the time, so we take it that windows and gates refused many. By reading, those go by chance, and ask most vehicles back in 200 ms.
A vehicle that had been refused came back with a fuller packet, which put it in the class that is catching up. That gives way to fresh reports, so it could stay there.

Now a server that has refused for 1.5 s with no lull remembers whom it has served and refused. It refuses those that it has just served, and serves those that have waited.

The loops' five servers get 3,000 reports a second, three quarters of them from vehicles that send one a second. The link carries 6,000 to one leader. These are the last 30 s of an overload of 40.

| Offered, of capacity | | Saved a second | Refused a second | Median wait | p99 | Longest | Normal after |
|---|---|---|---|---|---|---|---|
| Loops, 105% | Before | 3,099 | 539 | 0.36 s | 6.5 s | 17 s | 4 s |
| | After | 3,024 | 721 | 0.73 s | 2.9 s | 5.1 s | 2 s |
| Loops, 150% | Before | 2,801 | 830 | 4.6 s | 24 s | 38 s | 9 s |
| | After | 3,058 | 559 | 3.2 s | 9.1 s | 14 s | 7 s |
| Link, 105% | Before | 5,827 | 1,980 | 0.74 s | 3.5 s | 11 s | 1 s |
| | After | 5,861 | 784 | 0.72 s | 2.3 s | 3.0 s | 2 s |
| Link, 150% | Before | 4,923 | 2,688 | 4.9 s | 27 s | 39 s | 9 s |
| | After | 4,859 | 883 | 7.3 s | 17 s | 29 s | 11 s |

- **Sharing has a price.** In the slight overload of the loops the median doubled, and a third more were refused.
- **The first seconds are still dear.** At 150% the loops saved 1,914 a second in the first ten, where they can save 2,000 one at a time. It was 1,627.
- **The link misses the aim of 10 s,** which it met before, and its test allows 13. We think that is the window's floor, which counts packets. Once all are full, it holds seconds of so narrow a link. We did not try a floor in bytes.
- A refusal still costs as much to send as an ack. There are only fewer.

### What lost

| Tried, on the loops | p99 at 105% | At 150% |
|---|---|---|
| Refuse every other vehicle that has a claim, at twice the target | 8.2 s | 19 s |
| Three ranks, each refused whole at 100, 300 and 600 ms | 9.8 s | 17 s |
| The same at 100, 200 and 400 ms | 13 s | 23 s |
| Refuse those with a claim only after 1 s, and ask one back for every four admitted | 6.3 s | 9.5 s |
| **For every three, and for at most 5 s** | **2.9 s** | **9.1 s** |

To refuse a whole rank made waves: all came back together 5 s later, and were refused again. And to refuse a vehicle that seldom reports saves nothing.

We first blamed the long tail on flights, since a vehicle that was refused sends one packet and waits for its ack. Allowing for that changed little. A trace showed that turns were lapsing between waves, while vehicles were still away. They now last until the last is due back.

Turns at first began once refusals had recurred for 1 s, or for 3. Surges of backlogs then made others wait up to 2.9 s, against a bound of 1 s. Hence the lull: until turns begin, the rules are exactly as they were.

A vehicle's own age could have ranked it with no memory. But it can be false, is in whole seconds, and older firmware gives none.

## Queries

Their floor was one for each 64 reports applied, which was more than were asked. It held only while every turn was late, and a loop that refuses reports has quick turns. Nor did refusals by a window count.

The loop's one reading now has a third step, *full*, at which the rate of queries halves every 100 ms. A leader counts those that others pass to it. Dials go by the same reading, and their TLS has a thread of lower priority.

Reports take three fifths of each server, and queries would take all of it.

| | Reports refused a second | Their p99 | Queries answered, of those asked |
|---|---|---|---|
| Before, from 3 s on | 1,004 | 20 s | 55% |
| A ration that regrows by 7% a step, from 10 s on | 39 | 540 ms | 28% |
| By 3% | 0 | 310 ms | 29% |
| **As landed, with twice the queries at half the price** | **0** | **335 ms** | **29%** |

None failed while queries took a fifth, before or from 5 s afterwards. In the first 10 s of the flood, 568 reports a second were still refused: the reading takes half a second, and a sudden flood is quicker.
To react in 300 ms gained little, and would fail queries behind a flush. The older share of one in 64 stays, for a loop that is late and not short.

## A slowed server

Siblings share no log, so only the control leader hears from both. Each check-in now has the pressure, and the share of its core that a server is denied.

We meant to predict the sibling's load from its loop's use. The real runs rule that out: a loop used 0.54 of a core at 38,000 datagrams a second, and 0.62 at 103,000, since batches grow.
So a server may leave unless its heirs are already short, and is called back if it fills them. With *n* heirs it leaves regardless if it runs at under *n*/(*n*+1) of their speed, since they would then be less overloaded than it is.

| Its host withholds 35%, and its sibling can save 80% of both loads | Out of the routes, of 60 s | The fleet's p99 | Longest wait |
|---|---|---|---|
| Before | 39 s, in three spells | 5.3 s | 21 s |
| After, in a draft | 5 s, once | 2.2 s | 9.0 s |

Its share was at first a plain mean, which decayed while it was idle, so a server that got 30% of its core was called back for good. A loop that sleeps now learns nothing of it.
A new control leader forgets who was needed, which costs one more trial.

## What this did not replace

No constant was deleted. Bugs 1281, 1282, 1560, 1561 and 1963 are as they were, and are now [stated limits](../docs/limits.md#overloads). 107, 681, 731 and 1960 stay open, and QUIC was not tried.
