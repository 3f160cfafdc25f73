# A vehicle finds its link's rate

**The problem.** The window doubled each round trip until a packet was lost. A radio's queue is often seconds deep, so the first loss came with dozens of packets behind it, and a shard
saves nothing beyond a gap. The gap then turned on twins, which halved the link. For 144 kB at 64 kbit/s and 300 ms, `send` took 23, 45 and 72 s with queues of 8, 2 and 0.5 s, and sent up to 816 kB.

**Now** it takes 21 s and 157 kB with each of those queues, and no packet overflows. The link needs 18 s. That was `send` through a relay to five real servers, once each, before reports were packed.

The rest is from the rig in `crates/protocol/vehicle/tests/protocol/radios.rs`. A pair is the bytes and the time, over those of the reports alone. Headers make 1.09 the floor.

| Step | What it gave |
|---|---|
| The window goes by delay. A packet that was saved in time lets it grow, and a late one shrinks it to what would have been in time | 1.09 and 1.09 to 1.14, from 32 to 1,000 kbit/s, with any queue that holds three packets |
| Only packets of a backlog count as evidence | A vehicle in step is never held back by a slow group |
| When even two packets are late, send one alone, and take its round trip as the path's own | Without it, a path that went from 100 to 500 ms kept two packets in flight for ever |
| Twins only if the last two runs between gaps were shorter than the flight that was wasted | With the first step: 1.17 and 1.21 at 64 kbit/s with 2% loss each way, and 1.50 and 1.56 at 300 kbit/s |
| A loss halves the queue that it dares to use | 1.42 and 1.58 at 300 kbit/s. At 32 kbit/s with a queue of 0.5 s, from 2.69 and 3.57 to 1.51 and 1.88 |
| A sign of a queue ends twins sooner | 1.35 and 1.54 at 300 kbit/s |

**Tried and dropped.** Growing more slowly after a loss gave 1.20 and 1.46 on that shortest queue. But 5,000 reports then took 32 s on a fast link with 8% loss, against a limit of 10.
A lower floor after a loss gave only 1.41 and 1.69.

**Still short of 1.25.** A queue with no room for three packets needs pacing. Random loss on a link with ten packets in flight needs a shard that keeps what arrives beyond a gap for a whole round trip.

## Retry timers

The estimate moved an eighth for each ack, so a parked vehicle remembered a slow disk for hours. Time now moves it too, over 20 s, and only downwards.

A report that was made just after a failover waited for its vehicle's back-off. That showed when a simulated rebuild's first second had a p99 of 515 ms, against a limit of 500.
From the third retry to the fifth, a new report now waits for one timeout only. Doing so from the first added retries at the onset of an overload.

## After a Busy

Packing raised what a simulated group saved at four times its capacity from about 2,600 reports a second to 3,200, but the first 5 s only to 2,290, which failed the test of an even rate. Vehicles were going back to
a packet for each report after every ack. For 2 s after a Busy, a packet that is not full is now answered before the next goes. That alone raised those first 5 s to 2,590, and from 1,960 to 2,210 at twice the capacity.

## `send`

Opening an empty outbox made over a million short reads of a 23 MB file. It now reads a sector at a time: 1.7 s became 0.13 s. Each line had its own sync, and each 512 lines were drained before the next were taken.
Now 128 lines share a sync and the outbox is kept topped up: 5,760 lines on loopback took 7.1 s and now take 1.3 s. Those are single runs on a busy machine.
