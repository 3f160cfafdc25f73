# Links between sites that queue and lose packets

**The problem.** The drill's relays end TCP at both sides. They can delay and stall bytes, but never lose a packet, so congestion control had never met a full or
lossy link in any test. A trial with a TUN device showed that the group collapses on both.

## Options

| Option | For | Against |
|---|---|---|
| Teach the relays a model of loss | Needs no namespace | It would test our model of TCP, and could not compare congestion controls, or carry QUIC. Not built |
| `netem` and `tbf` | No copying | Two more kernel modules to depend on, and a partition would need a filter for each pair. Not tried |
| **A TUN device and a thread for each site** | The kernel's own TCP, any protocol, and the rules in one small file that is tested with no device | Needs a namespace, and costs CPU for each packet |

The relays stay for workloads with no `[wan]`, since they run anywhere and cost nothing for each packet.

**Cost.** 1.53 million packets, 2.2 GB, took 11.05 s of CPU in a dev build on a crowded machine: 7.2 µs each, four fifths of it in the kernel. That is 1.6 Gbit/s for
each core. The five sites sent 413 Mbit/s on average, one of them as much in its best second, and none was overrun. Nothing faster was offered.

## What we learned

- **A route's `congctl` replaces whatever a socket chose before it connected.** One that chose Reno had CUBIC once connected, and Reno when it chose again. The route is how a run gets
  CUBIC on a machine whose default is BBR, which would hide most of what loss does.
- Among `link` events the newest wins whole. Here that would let a burst of loss lift a site's rate, so the newest wins for each setting.

## Does 470dfff1 fail on them as it did in the trial?

Yes. Each is one run of its release build, by `--previous`, on a machine with a load of 150 to 340. The driver's own lag was 0.1 to 1.9 s at p99, and its router dropped
datagrams, so trust the collapses and not the digits.

| Workload | Before | On these links, and this driver |
|---|---|---|
| `wan-backlog` | Fails; others 64 s; 47,922 left | Fails, as the audit times out; others 61 s; cleared in 130 s |
| `wan-rebuild` | Others 40 to 71 s | 82 s. It also had 23 s before any fault, while the machine was starved |
| `wan-steady-loss` | 3% at one site costs 1.8 s. At 2%, acks fall to 750 a second | 1.1 s. 1,035 a second over the worst ten |
| `wan-loss` | 0.5% costs nothing, and 5% stops the acks | 0.2 s. About 200 a second, and seconds with none |
| `backlog-on-finite-links` | Fails; 816,176 left | Fails; 815,694 left |
| `all-disks-slow` | Acks stop; 27 s | Acks stop; 27 s |
| `region-lost` | 67% get no ack | Acks fall by 67% |
| `power-cut-amid-maintenance` | 54% wait six minutes | Acks fall by 54%; 369 s |

The last four use the relays, as they did before.
