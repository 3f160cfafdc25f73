# Paging on silence, and saying "too soon to say"

## The page that cleared

At `40f9010` each alert waited for a server to report a fault. A dead server reports nothing, so the page for three dead servers cleared when the rest died.
Every `promtool` test fed a series that went bad, and none fed one that ended.

Now a shard must keep proving that it takes reports ([health from evidence](health-from-evidence.md)), and the alert counts the shards that lack a proof.
Adding `absent(up)` beside the old rule would have covered a dead group, but not a shard whose five servers are dead in a group of 480. It would also have
restarted the wait as the outage spread, and so would any label of a shard on the alert. A proof counts for 45 s, or among 480 shards some election would
always fall on a scrape.

We ran both sets of rules in one Prometheus, scraping every 15 s, against six real servers and 50 vehicles. Each fault was run once, for 400 s.

| Fault | The old rules | The new |
|---|---|---|
| None | No page | No page |
| Three servers killed, and the rest 40 s later | Pending, and then cleared | `NotAcknowledging` at 70 s, and it stayed |
| Every server restarted without the group secret | No page | `NoServerInService` at 83 s |
| The archive's folder moved away | No page | `HistoryUnreadable` at 172 s |
| The router killed | No page | `AcksFallen` at 299 s |
| Three servers frozen for 0.33 s in every 0.83 s (p99 464 ms) | No page | `AcksSlow` at 335 s |

`deploy/check` repeats the second on every CI run. In the calm run the histogram's p99 was 147 ms on loopback, with the machine busy, so the threshold
of 250 ms leaves less room than one would guess.

## Histograms

The `prometheus` crate's histograms use atomics, and would put that crate in the core. The loop is one thread and already has the time of each input, so
it counts in 14 plain integers. In a loop of its own, over spread-out values, one observation took 2.5 to 3.3 ns. Reading the kernel's time of arrival would add
the socket's queue to the time to ack, at the cost of a control message for each datagram. We did not try it, so a server that is too busy to read
its socket shows less than its vehicles wait.

## The forecast of a disk's life

The old forecast scaled up whatever growth it had seen since its lowest sample. In the first three minutes of a new group with 2,000 vehicles it gave from 0.3 to
313 days, and under 7 for most servers, which is within the alert's two weeks. A young data directory grows mostly by its log, which is bounded.

A fitted line would be smoother and no more true, since the first minutes hold no information about next month. Waiting a day for any forecast would
miss a disk with room for 25 s. So there are two rules. Once a tenth of the remaining room has gone, that growth is scaled up, by ten at most.
Otherwise the last hour's history is compared with the same hour of the day before, which cancels the daily cycle. Until one applies, `status` says that it is too soon
to say, as it did throughout the same three minutes. On a made-up record with flushes, log purges and a ninefold daily swing, the forecast stays within 5% of the truth. We have not
watched a real server for a day. The record is in memory, so a restart costs 25 hours of long-range forecasts, and only the alert at 10% free covers that time.
