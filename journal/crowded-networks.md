# Vehicles in a crowd, and on a lossy radio

## Retries that keep a network full

[On separate machines](the-target-on-separate-machines.md), a swamped site lost 38% of its acks, and retries kept it so. A longer timeout cannot cure that, because each report is still sent until it gets through.
The load falls only when a retry shares the next report's packet. So after three silences in quick succession, a retry waits up to 8 s for that report. Backlogs and urgent reports never wait.

The rig is `crowds.rs`: 100 vehicles, 10 s of silence, and then a network that drops whatever is beyond its room. A figure is the datagrams for each report, both ways, in a span of 20 s. The floor is 2.

| Room, over the calm need | Before: the first, third and sixth span | Now |
|---|---|---|
| 0.8 | 4.43; 4.63; 4.36 | 4.34; 2.62; 2.25 |
| 1.0 | 4.74; 4.55; 4.71 | 4.45; 2.00; 2.00 |
| 1.2 | 4.63; 4.19; 4.51 | 4.20; 2.00; 2.00 |
| 1.5 | 2.80; 2.00; 2.00 | The same |

It takes about 30 s to work, since a vehicle learns one thing every 5 s. To act on the first silence would slow every vehicle after every failover.

A vehicle cannot tell a crowd from a poor radio, so it gives up waiting after 24 answers, until 40 in a row have been prompt. These are the p90 and p99 of 2,000 waits, in seconds.

| Loss each way | Before | Always waiting | Giving up |
|---|---|---|---|
| 5% | 0.1; 0.4 | 0.1; 0.4 | 0.1; 0.4 |
| 10% | 0.4; 0.8 | 0.4; 5.1 | 0.4; 0.9 |
| 20% | 0.8; 2.4 | 5.1; 15.1 | 0.8; **5.1** |

## Sending again only what was lost

Going back after each loss wastes a round trip and a hold, so by calculation it cannot do better than 1.31 times the bytes at 300 kbit/s and 2%.
A shard now keeps a packet for 3 s after answering Gap, and the vehicle fills the gap alone. Nothing is promised, and no format changed: if the shard has forgotten, the next Gap makes the vehicle go back.
We did not build a longer hold with no Gap, since a held packet ties up its receiver's credit and spoils its round trips.

A pair is the bytes and the time, over those of the reports alone, in `radios.rs`. The floor is 1.09.

| kbit/s; round trip; queue | Going back | Filling | And growing only into its share of the queue, with spacing |
|---|---|---|---|
| 32; 600 ms; 500 ms | 1.34, 1.54 | 1.23, 1.28 | 1.11, 1.14 |
| 64; 300 ms; one packet | 1.35, 1.52 | 1.21, 1.23 | 1.18, 1.21 |
| 128; 100 ms; one packet | 2.52, 2.31 | 1.28, 1.49 | 1.23, 1.25 |
| 300; 200 ms; 100 ms | 1.46, 1.91 | 1.31, 1.30 | 1.14, 1.16 |
| 1,000; 100 ms; 50 ms | 3.38, 3.59 | Not run | 1.18, **1.36**; without spacing 1.90, 2.42 |
| 300; 200 ms; 2 s, and 2% lost each way | 1.35, 1.54 | 1.13, 1.17 | 1.13, 1.18 |

Twins are still quicker on a fast link that loses 8%, where 5,000 reports must take under 10 s. The trouble was when to prefer them.

| Rule | That link, in s | The worst short queue above |
|---|---|---|
| Never fill | 3.9 to 8.8 | 3.38, 3.59 |
| Twins only once filling has failed | 4.1 to 14.8 | 1.18, 1.36 |
| Twins whenever gaps are frequent, but not after they have failed at once | 4.0 to 6.9 | 2.11, 2.00 or worse |
| **Twins if gaps are frequent and an ack has lately gone missing** | 3.6 to 8.5 | 1.18, 1.36 |

A full uplink loses no acks, and that is what tells it from a lossy one. A link that loses heavily only on the way up gets the second row.
A lower floor on the share of the queue helped the shortest queues, but failed that test of 10 s.

## Against real servers

This is `send` with random lines, through a relay to five servers of the dev profile.

| kbit/s; round trip; queue; loss each way | Bytes | Time | Runs |
|---|---|---|---|
| 64; 300 ms; 2 s; none | 1.09 | 1.17 | 1 |
| 32; 600 ms; 0.5 s; none | 1.12 | 1.19 | 1 |
| 64; 300 ms; 2 s; 2% | 1.12 | 1.22 | 1 |
| 300; 200 ms; 2 s; 2% | **1.31 to 1.48** | **1.54 to 1.82** | 6 |
| The same, when a receiver keeps what is behind a gap | 1.11 to 1.12 | 1.25 to 1.33 | 3 |

**The rig was too kind,** because it has no gates. A real receiver refused whatever waited for credit behind a packet that met a gap, and that Busy made the vehicle go back.
It no longer does once the group is finalised, since the leader then keeps such packets.

A second trial gained less. It sent 10,000 reports on a busy machine, with a release build for the old rule and a development build for the new. In three runs each, the bytes fell from 1.24 to 1.40 to between 1.11 and 1.25,
and the time from 1.41 to 1.72 to between 1.29 and 1.52. We feared that the kept packets would shut out the one that fills the gap. But `wan-backlog.toml`, with 2% lost on every radio, cleared in 79 s against 74, in one run each.
