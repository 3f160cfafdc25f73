# Bug 2048: queries on narrow uplinks get sound servers ejected

Status: fixed, in the end by [one budget for a link](one-budget-for-a-link.md). Found by a tester, on real servers. The tester saw it in 0.2.0 too. It cost time only.

Five sites of two servers have uplinks of 1 Mbit/s. Three readers in other sites query one history of 1,500 reports at once.
Servers with no fault are then called slow, some leave the routes, and queries can time out or be refused.

| Uplinks | Readers | Runs | Servers called slow | Queries that failed | Longest queue at the history's site | At any other site |
|---|---|---|---|---|---|---|
| 1 Mbit/s | 3 | 3, on two builds | 6, 4 and 1 | 0, 2 and 2 | 0.23 to 0.30 s | 0.21 to 0.29 s |
| 1 Mbit/s | 0 | 1 | 0 | | 0 | 0 |
| 2 Mbit/s | 3 | 1 | 0 | 0 | 0.19 s | 0 |

## Why queries failed

A page was as long as its own flow could send in eight round trips, or 256 KiB for a new one. But pages take the uplink in turn, so three of them outlasted a read's 4 s, and were made again.
A page for another site is now also limited to eight rounds of its share of the uplink's limit (`server/src/rpc/pages.rs`).

| Real servers | Runs | Queries that failed | Runs in which a server was called slow |
|---|---|---|---|
| Before | 8 | 15 of 24 | 1 |
| A first page of 64 KiB | 5 | 5 of 15 | 1 |
| Every page of 32 KiB | 3 | 2 of 9 | 0 |
| **Its share of the uplink** | 9 | **0 of 27** | 1 |

On a wide link, three readers of 20 MB each took 4.2, 5.2 and 4.7 s, against 4.2, 5.2 and 4.5 s before.
`pages_that_share_a_narrow_uplink_are_short_enough_to_arrive`, in `simulation/tests/flow.rs`, shows it.

## Why servers are called slow

The uplink's target is 80 ms beyond each peer's distance, and a flow first times that distance behind its own and others' parts. A trace on loopback showed distances of 44, 70 and 90 ms. So the queue stands near or over the 150 ms that counts as serious (`server/src/slow/link.rs`).
The other sites' uplinks filled in some runs with no ejection too, and we have not traced that.

In simulation three readers keep asking for 30 s. These are seeds 13 to 28. Each row but the first has the shorter pages.

| Tried | Seeds with a server called slow |
|---|---|
| Before | 7 |
| Only the shorter pages | 8 |
| A page that is begun and late counts as bulk, which excuses its sender | 7 |
| A flow's first receipt does not raise the limit | 7 |
| A flow begins with the distance that latency probes have found | 7 |
| That, and the excuse | 3 |
| The excuse, and 40 ms added to each lag, which halves the target | 3 |
| The probes' distance, and the halved target | 0 |

An empty receipt ahead of a flow's first part made real queues longer, at 0.27 to 0.49 s in seven runs.

**The last row is the lead to follow.** It also passed the tests of `flow.rs`, `overload.rs` and `slow_servers.rs`. We left it out, since its cost is not known and it was chosen on those same seeds.
Backlogs aim at 60 ms, so beside them all of a server's large reads would probably fall to 4 KiB a round trip, and we did not measure that. Even on an idle wide link, the halved target made reads 5 to 11% slower.

`known_issue_2048_long_queries_on_narrow_uplinks_get_no_sound_server_called_slow` is expected to fail. `testing/reproductions/stalls/queries_on_narrow_uplinks_eject_servers.py` shows it on real servers now and then. It is a manual case, and needs root.
