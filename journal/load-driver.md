# The load driver: 400,000 reports a second on a third of the machine

The driver must move two million real vehicles, open loop, on at most ten cores with the router, and must not become the bottleneck when
the group does. All figures are single runs on a shared 32-core EPYC virtual machine that was busy with other work.

## Shape

- **Convoys.** Up to 16 threads each own their vehicles, sockets, alarms, attackers and stream of the record. A report takes no lock.
- **A 1 ms tick.** A convoy sleeps through arrivals, which adds up to 1 ms when a report falls due and again when its ack arrives. Both
  count as wait. A wake-up had been measured at 20 µs, which ruled out one for each datagram.
- **Reports take no memory.** A payload is a function of its counter, so the outbox keeps two counters and makes the bytes again. The
  alternative was only reckoned: 40 GB for a minute at 15 times the load. Two million vehicles took 1.8 GB after their handshakes.
- **Attackers run inside the convoys**, so a replayed copy leaves before its original does.
- **The record has its own copy of each ack key**, so it can read what the link drops, what attackers get, and what comes after a reboot.

## Crossing the kernel

At first each vehicle sent from a real loopback address, through packet info. Now a convoy speaks to the router as a *front*, with the
vehicle's address in a PROXY header. Its datagrams then share both ends, and once padded to one size they cross the kernel as a train
(`UDP_SEGMENT` and `UDP_GRO`). So do acks, from server to router and on to the convoy. Servers still receive each datagram on its own,
without the padding. Bundling several into one datagram would have been simpler, but the router may not merge datagrams.

| 400,000 vehicles, each reporting every second | Acks/s | Driver's cores, user + kernel | Router's cores |
|---|---|---|---|
| Real addresses (starved of CPU, and so packing some reports together) | about 400,000 | 2.6 + 2.6 | 4.4 |
| Real addresses, `fleet.toml` (starved too) | about 350,000 | 2.8 + 3.6 | 4.5 |
| Front and trains (not starved, one report a packet) | 400,000 | 4.5 + 1.2 | 3.3 |

The rows are not alike enough for a ratio. The kernel's share fell from 7 or 8 cores to 4.2. We did not find out why user time was higher
in the last; its profile is flat, and led by the first touch of each vehicle's memory. That run's lag was 3.5 ms at p99 and 13 ms at most.

With two million vehicles we have only a starved run: the convoys waited for a core twice as long as they ran. It added a backlog of 11
million reports and two seconds at 15 times the load. The queue peaked at 26 million, the driver at 4.2 GB and 13 s of lag, and every
report was acknowledged. The driver and router took 8.4 cores before the backlog. The ten-core bound is still to be shown at that size on a
quiet machine.

## What went wrong

- **Handshakes went site by site**, because vehicles are numbered by home. Three of 15 servers did all the work, and the first
  `fleet.toml` had 400,000 handshakes after four minutes. They are now shuffled. Spraying them over all servers would be faster still, but
  would warm the sites that a workload wants cold.
- **Trains unbalanced the turn.** A turn took one receive and 64 alarms, but one receive can now yield thousands of acks. The first run
  with trains, starved of CPU, lagged by 7 s and failed to drain, where the old code lagged by 3 s and passed. A turn now rings as many
  alarms as it took replies. The next run was not starved, so it does not show that this was the whole cause.

## Limits

A datagram that overflows a socket's buffer, in the router or a convoy, is lost without a trace in the record. The buffers are 16 MiB for
root, and otherwise what `net.core.rmem_max` allows. A `clock` event on vehicles has nothing to act on: the library reads no wall clock.
