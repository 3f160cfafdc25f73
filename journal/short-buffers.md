# Links with short buffers

With a buffer of 5 ms, as behind a policer, ordinary traffic collapsed on links that were a quarter used. All servers keep one batch interval, so the busiest site sent about 110 kB at once into room for 31 kB.
The losses started [stripes](packet-loss-between-sites.md), which let the next burst out faster still.

## The options

The trial was `wan-short-buffer.toml` cut to 50 s, with the backlog in its last 20 s. Each row is one run of the dev profile on a crowded machine. The first three had an earlier build, whose socket calls a preloaded library changed.

| | Others' worst second | Thousands of acks a second in the backlog | Packets dropped |
|---|---|---|---|
| Before | 10.6 s | About 10 | 115,000 |
| The kernel paces every connection | 371 ms | 17 | 31,000 |
| The same, with no stripes | 537 ms, with the driver 444 ms late | 28 | 1,600 |
| It paces a connection once that has lost packets, but no stripe | 33 s, on a machine that was out of cores | 5 | 208,000 |
| And it paces stripes | 635 ms | 20 | 25,000 |
| **The mesh itself spreads the stripes' bursts over 30 ms** | **293 ms** | **29** | **2,800** |

Setting any `SO_MAX_PACING_RATE` makes TCP pace by its own window, with no privilege and no `fq`. It cannot be turned off again, and delays a burst by up to a round trip, so it waits for a second loss. Copies of history are always paced.

**We expected the kernel to do for stripes too.** By our reading, each lets two packets out at once, so small windows on many stripes are a burst again, and a paced piece is late enough to be asked for twice.
The mesh's own pace knows no rate. It only spreads what is waiting over a fixed time, so random loss cannot make it throttle fresh reports.

In the last three rows, a server that is sending bulk starts stripes only above 1.5% of loss, since bulk loses a few packets by filling the link. That was not timed alone, and stripes still began 20 times.

We did not build a shaper with an estimated rate, or credit that takes loss for lag. Both must tell random loss from overflow, and TCP's own window already turns overflow into a queue that credit can see.

## On a quiet machine

These are all three runs of a release build of `80f44507` on 32 cores. Ten drills ran side by side, each in its own namespace or on its own addresses, and left 30% of the cores idle. The backlogs' audits were cut to 0.2%. Every run passed.
No earlier build ran beside it.

| | Others' worst second, ms | Cleared in, s |
|---|---|---|
| `wan-short-buffer` | 317; 366; 399 | 123; 121; 121 |
| `wan-backlog` | 307; 235; 236 | 76; 69; 75 |
| `wan-steady-loss` | 468; 462; 346 | |
| `wan-loss` | 305; 290; 671 | |

`wan-steady-loss` had been 297 to 358 ms at `370827d1`, and `wan-loss` 453 to 758. At 2% everywhere the wait rose from about 220 to 260 ms, which is what spreading costs.

## What is left

- A backlog takes 1.6 times as long on a 5 ms buffer, since TCP cannot fill such a link.
- A shortened `wan-rebuild` on that buffer stayed under 500 ms from 5 s after the crash, but only just, in its one run.
- In single runs, others waited 334 ms with 200 Mbit/s and 1 ms, 268 ms with a downlink of 40 Mbit/s and 5 ms, and 532 ms with 5 ms and 2% of random loss too. **Tighter links still collapse:** [bug 681](bug-681-stripes-overflow-a-very-short-buffer.md).
- A server is still put out of the routes as slow, up to twice in a run with loss.
