# Bug 3622: a queue passed for a longer route

Status: fixed. [One budget for a link](one-budget-for-a-link.md#three-margins-that-later-changes-used-up) had met it on one seed of 45, and had not found why. It cost time only.

In a flood of 200 small queries a second, on links of 1 Mbit/s, fresh reports waited 1.05 s. We put back the old patience of 2.7 s, which made seed 17 fail again, and printed each receipt and each frame.

The leader sent 142 kB a second into a link of 125, and only 52 of those were answers. The rest took no credit: Raft, 550 notices and 180 refusals a second, and the headers of 570 frames.
So a queue stood even while the budget was at its floor. After twelve such rounds the budget decided that routes had grown longer, and timed them again, behind that queue. Distances of 6 to 18 ms became 177 to 187.
Lag then seemed small, the limit tripled, and the queue grew. Each of three other seeds that we traced had the same false doubt, at a smaller cost.

**The fix.** A longer route adds the same to each of a peer's round trips, and a queue moves. So the twelve rounds begin again whenever a peer's lag has moved by over 40 ms. It is judged for each peer, since their routes may grow by different amounts.

| Tried | Seeds | Median of the worst second | Worst |
|---|---|---|---|
| Before | 100, and 200 more | 539 ms, and 533 | 1.0 s, and 977 ms |
| Refuse a new answer at once while one has waited 1.3 s | 20 | 538 ms | 1.1 s |
| The same, from 0.7 s | 20 | 536 ms | 665 ms, with a twelfth fewer answers |
| Never doubt, which would leave longer routes at the floor | 100 | 435 ms | 543 ms |
| Lag may move by its class's target, which is 70 ms here | 100, and 200 more | 445 ms, and 459 | 644 ms, and 849 |
| **Lag may move by 40 ms** | **300** | **436 ms** | **681 ms** |

Of 2,000 queries, 683 were answered on average, against about 690. The test's seeds and limit are as they were. We first guessed that repeated calls were the cause, but refusing sooner gained nothing.

**What is left.** A queue that stays level for twelve rounds still passes for a route. Notices and refusals still take no credit.
A longer route whose own jitter is over 40 ms is no longer believed, so its pages stay at the floor until the jitter ends. Nothing here was timed on real servers.

`level_lag_is_taken_for_longer_routes_and_lag_that_moves_is_not`, in `rpc/uplink.rs`, holds the rule.
