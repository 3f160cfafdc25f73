# The target on separate machines

## The question

One 32-core machine carries a third of the target in calm, and is full in its backlog, so it cannot say whether a server or the machine is the limit.
Do 30 servers of four cores each carry `workloads/target.toml`, with real delays between them? If not, what gives way first: in calm, in the backlog, and when a neighbour's vehicles arrive?
And does today's code still work as 480 servers?

## The method

Each row below is one run, of a release build, on rented virtual machines. Each server of `target` and `third` had a machine of six or eight cores, and was held to four. Each driver had eight.

- **The machines were not ours alone.** Their hosts took half a core from the typical one, and two or three cores from a few, for minutes on end.
- **The network ran in software,** on the same cores, with packets of up to 60,000 bytes. Its device drops packets when it is overloaded, and has no queue to show that first.
- **Delays** were 8 to 36 ms between the target's sites, and 8 ms within six of them too. Drivers had none to any site, beyond the workload's 40 ms radio.
- **A loss of power** killed the process without closing its connections, and emptied its runtime directory. Unsynced writes survived it.
- **No machine had room for the whole record,** which is 50 GB. So its lanes were dealt into as many samples as there were drivers, and each sample was judged with every disk. Every vehicle was judged, but
  two acks were compared for their nonces only if they were in one sample. A second's p99 is the median of the samples'.
- All but the first run were built with frame pointers and without link-time optimisation.

## `target.toml`

| | Aim | `d9fcd7c4`, six cores | `0fdf40de`, eight cores |
|---|---|---|---|
| Reports acknowledged | All | All 618 million | All 618 million |
| Checks | Hold | Six of 20 slices failed: see below | All 12 held in every sample |
| A calm second's p99, in the quietest 20 s; the first 40 s | 150 ms | Mostly 110 to 135 ms; up to 8 s in three slices | 129 ms; 178 ms, and 842 at worst |
| The backlog: cleared in | 90 s | 63 to 176 s, by slice | 101 s. 91% of it had gone after 50 s |
| Others' worst second meanwhile | 500 ms | 8.8 s in the worst slice | 1.05 s, and over 500 ms for 31 s |
| The reboots; the flap and the rekey | 1 s; 500 ms | 0.7 s; 0.3 s | 709 ms; 376 ms |
| A disk is lost and rebuilt | 3 s, and then 1 s | 19 s | 1.4 s. Then up to 3.8 s, half a minute later |
| Two sites go dark | 3 s, and then 1 s | 67 s in the worst slice | 12.8 s, and over 1 s for 27 of the 35 s after their return |
| Queries: failed; p99 | 0.5%; 200 ms | 38%; 0.9 s | 2.2%; 680 ms |
| A server's memory | 4 GiB | 2.7 GiB | 2.5 GiB |
| CPU a report, with its share of the queries | | | 27 µs |

The first run was judged by driver, so its figures are of the worst neighbourhood, and overstate the gain. Three of its slices failed their audit, since a leader that was rebuilding its disk did not answer and the client did not ask again.
Three were told that a range of nonces had been granted twice. The judge says that of any long gap in a server's counts, and a slice has such gaps whenever its vehicles visit a server twice. No nonce repeated in any slice.
We could not confirm that reading, since the records were gone before we had a way to judge across slices. [A later trial](nonces-in-one-slice.md) bore it out.

## What the first run showed

- **Queries were refused in calm,** on servers with two idle cores. Their limit watched how long the loop waited for a core. [It is gone](reads-on-credit.md).
- **One slow disk began a minute's cascade.** A lead moved, its new holder stalled, the kernel dropped 200,000 datagrams, and their retries swamped the next. We blamed the building of a table of 750,000 sessions, which [is gone too](parked-vehicles.md), but did not trace it.
- **Stripes took over a quarter of a swamped loop,** nearly all of it in `getsockopt`, since each piece read every stripe's window. Each is now read once a turn. In `third` that call then took 4% of the loop, though stripes' writes still took 16%.
  On a lightly loaded machine, three retransmissions in five were needless, so those no longer count as losses. That was not timed alone.
- **The neighbours of dark sites led two shards each, and received for both.** So a server whose input stays late now hands its leads to voters that are not busy.

We tried handing a lead back as soon as its server was no longer busy. It is no longer busy just because it has given the lead up, so it now declines for a minute, doubled at each relapse.
**The gain of handing over is not measured.** The simulation charges nothing for leading, and in the later runs the network filled before any loop did.

## `third.toml`

At `fe55defb`, with both of those changes. Every check that had evidence held, with disks surveyed, for 121 million reports.

| | Aim | 470dfff1, on four-core machines | Now, on eight-core machines |
|---|---|---|---|
| A calm second's p99 | | 106 to 358 ms | 87 to 188 ms |
| The backlog: cleared in; others' worst second | 90 s; 500 ms | 60 s; 22 s | 45 s; 1.4 s |
| Two sites go dark | 1 s | 27 s | 18 s |
| CPU a report | | 24 µs | 14 µs |

**In the dark, the loops were only 50 to 75% busy, and the network was full.** The neighbour's two servers each sealed 165,000 acks a second, and 60,000 of those were for reports that they had already acknowledged within about 100 ms.
So about 38% of acks were being lost, and the retries kept it so. In the second run of the target, the swamped machines' devices counted 12,000 to 40,000 dropped packets a second.
That is this network's limit, and a real one has more room. But vehicles that backed off under such loss would have ended it, and they do not.

We had guessed that the loop was the limit, and meant to move the peers' sockets off it. Its profile does not call for that yet.

### Where the network has room

On one quiet 32-core machine, over loopback and on a tmpfs, sites 1 and 2 were killed for 20 s under the same 332,000 reports a second, from a quarter as many vehicles. `dc8c91a2` ran alternately with a build that never hands over a lead.
These are all six runs, and each passed. A figure is the worst second's p99, in ms.

| | Never handing over | `dc8c91a2` |
|---|---|---|
| The kill, until routes move | 1,524; 1,524; 1,524 | 1,548; 1,532; 1,532 |
| The next 3 s | 438; 322; 334 | 451; 342; 416 |
| The rest of the outage | 129; 118; 117 | 119; 117; 117 |
| The sites' return | 340; 322; 311 | 317; 285; 307 |

A report took 2.01 datagrams. The neighbour's servers used about 0.65 of a core each, and kept their leads, so this does not show what handing over gains either.
They were not held to four cores, and a kill closes connections where a dark site does not. Routes that take 10 s, and vehicles that reach another site with every packet, were not tried.

## `regions/480.toml`

At `a103809b`, with 16 servers on each of 30 six-core machines, 8 to 70 ms apart. Its losses of power were `kill -9`. All 12 checks held in every sample, for 120 million reports, at 78 µs each and 665 MiB at most.

| Seconds | What happened | The median second's p99, and the worst |
|---|---|---|
| 0 to 60 | Calm | 778 ms; 2.6 s |
| 60 to 110 | The flap and the spray | 1.7 s; 4.1 s |
| 130 to 170 | The partition, the rekey and two losses of power | 1.1 s; 2.9 s |
| 172 to 240 | Calm | 118 ms; 521 ms |
| 240 to 270 | A site dies | 136 ms; 1.3 s |
| 270 to 300 | It stays dead | 5.3 s; 9.7 s |

One machine lost over half of its cores to its host throughout, and its servers left and rejoined the routes 25 times in the flap. It may explain the first 170 s. The last 30 are [explained below](#two-wrong-readings-of-the-earlier-runs).

## With the network out of the way

**The question.** When two sites went dark, the software network filled before any server did. What do four-core servers do with three times their load when it really reaches them, when routes take 10 s,
and while some vehicles reach another site with every packet? One machine has too few cores for ten such servers and their drivers.
And what holds a backlog back on such machines, when no loop is full and no packet is lost?

**The method.** `wrenfield-lab load --trunk` packs up to 30 datagrams or so into one, and `wrenfield-lab trunk` unpacks them on the server's machine, on cores that the server does not have.
The server still takes each datagram from its own socket. It adds about 1.5 ms to a wait. The devices then dropped almost nothing. All else was as above, but the builds had thin link-time optimisation.

| At `93c92401`, one run each | Aim | `third` | `neighbours-dark`: sites 1 and 2; 4 and 5 |
|---|---|---|---|
| Checks | Hold | Held | Held |
| A calm second's p99: median, worst | | 145, 208 ms | 133, 161 ms, with 3% sprayed |
| The backlog: cleared in; others' worst second | 90 s; 500 ms | **101 s**; 416 ms | |
| Sites go dark, until routes have moved | | 3.4 s, with routes that take 1 s | 13.4 s; 12.3 s, with routes that take 10 |
| From 3 s after that | 1 s | 258 ms | 856 ms; 430 ms |
| Their return | | 498 ms | 606 ms; 589 ms |
| Datagrams a report | 2.3 | | 2.11 |

So the 18 s had been the network's. A neighbour took 100,000 reports a second on 0.8 to 1.0 of a core, and 220,000 datagrams a second while the retries came.
**Handing over was used.** The dark sites' leads had gone to the nearest voters, so site 3 led seven shards of ten just as it got the vehicles. One of its servers gave up two within 2 s. There was no run without it.

### What holds a backlog back

One server of that `third` lost over four of its eight cores to its host throughout. But the last shard to clear was its neighbour's, which stayed at its floor for 34 s. Its vehicles had by then been told to wait for so long that the last 36 s had almost no refusals, and idle servers.

We suspected the pacing of flushes, and stripes. So a build that printed each leader's lags and each gate's credit played the same backlog, on other machines, with 15 to 30 ms between three groups of sites.
It cleared in about 42 s, and was not judged. Flushes held at most about half of their budget. The limit was the slowest follower's lag, at 25 to 55 ms, as designed. **The stall did not recur, so its cause is unknown.**
The trace did show that shards on the same five servers share unevenly, by as much as 40 to 1 for some seconds. That costs nothing while another shard has a backlog to send.

### `target.toml` again

At `d0d0e9a7`, with that printing in it, and 16 drivers. All 618 million reports were acknowledged, and all 12 checks held in each sample.

| | Aim | The median second's p99; the worst |
|---|---|---|
| Calm | 150 ms | 153; 510 ms in the first 40 s. 130; 198 ms after the backlog |
| The backlog, which cleared in 74 s | 90 s; 500 ms | At most 333 ms, but for 4 s that reached **1.7 s** |
| The reboots; the flap and the rekey | 1 s; 500 ms | 224 ms; 241 ms at worst |
| A disk is lost; it is rebuilt | 3 s; 1 s | 1.5 s; 465 ms at worst |
| Two sites go dark; from 3 s later | 3 s; 1 s | **3.1 s**; 338 ms, but for 4 s that reached **2.4 s** |
| Queries: failed; p99 | 0.5%; 200 ms | **1.7%; 790 ms** |

In each of those two spikes, a leader's host had taken over four of its eight cores, and its syncs took 90 ms. It gave up its lead after about 4 s.
Of the failed queries, 92% were refused for want of room, nearly all while history had to be decoded. The rebuilt disk did not yet have all of its history when the run ended, 135 s later.

### `target.toml` on worse machines

**The question:** do the changes to decoded reads end those refusals? The servers were those of `0ca9cfe3`. A first try was void, since two starved drivers were not ready in time. Those two machines were replaced, and no server's was.

All 618 million reports were acknowledged, and all 12 checks held in each sample. But server 8.1 lost five of its eight cores throughout, and its syncs took about 45 ms. Five others lost 2.5 to 3.9 cores in the first half minute.

| | Aim | The median second's p99; the worst |
|---|---|---|
| Calm, in the first 40 s | 150 ms | **852 ms; 7.4 s** |
| From 130 to 170 s, with 8.1 mostly out of the routes | | 141; 471 ms |
| The backlog, which cleared in **382 s** | 90 s; 500 ms | 351 ms; **5.9 s** |
| The reboots; the flap and the rekey | 1 s; 500 ms | **4.8 s; 4.3 s** at worst, after 8.1 came back at 236 s |
| A disk is lost; it is rebuilt | 3 s; 1 s | 1.6 s; **1.8 s** at worst |
| Two sites go dark; from 3 s later | 3 s; 1 s | **4.1 s**; 358 ms, and **6.3 s** at worst |
| Queries: failed; p99 | 0.5%; 200 ms | **0.51%; 730 ms** |

In one sample, refusals of queries fell from 19,402 to 2,866. The rest is mostly [bug 715](bug-715-one-starved-server-holds-up-others.md).
The machines and the code both differ from the run before, so **this does not rule out a regression.**

### `target.toml` once starved servers leave

**The question:** was that run's miss a regression, or the starved server? And does [the fix of bug 715](bug-715-one-starved-server-holds-up-others.md), which was tuned on stopped processes, know real stolen time? One machine has neither the cores nor such hosts.

This is one run of `1383acf2`, on the first 46 machines that we were given. All 618 million reports were acknowledged, and all 12 checks held in each sample.
Six servers lost two to three cores for 40 s or more. None lost five, so these hosts were kinder than the last.

| | Aim | The median second's p99; the worst |
|---|---|---|
| Calm, in the first 40 s; from 130 to 170 s | 150 ms | **167; 694 ms**. Then 128; 146 ms |
| The backlog, which cleared in 59 to 64 s | 90 s; 500 ms | 172; **573 ms**, and over 500 for 5 s |
| The reboots; the flap and the rekey | 1 s; 500 ms | 403 ms; 276 ms at worst |
| A disk is lost; it is rebuilt | 3 s; 1 s | 1.5 s; 516 ms at worst |
| Two sites are killed; from 3 s later | 3 s; 1 s | About 1.7 s. Then about 400 ms, and **2.1 s** at worst |
| Queries: failed; p99 | 0.5%; 200 ms | 0.31%; **249 ms** |

So the code has not regressed. A server took at most 2.4 GiB, and a report 25 µs with its share of the queries.

**The sites did not go dark first.** Our rule to drop their packets named the wrong interface. So they lost their routes at 350 s, but went on leading until they were killed at 355 s, which closes connections.
That is a milder start than the other runs had, and its 1.7 s cannot be compared with their 3.1 and 4.1. The 30 s that followed were the same fault.

**The measure of waiting for a core follows stolen time.** It was 3 to 5% where a host took nothing, about 10% for one core, and 21 to 28% for two or three.
Starved servers were put out, but they came back after 11 to 53 s, and two were put out four times each. The 2.1 s came just after another was put out, with two sites dead. We did not trace it.

### Two wrong readings of the earlier runs

- **The 3.8 s was not the rebuild's.** Two starved servers of another site had left the routes. The third got all of their vehicles, and its network dropped 20,000 packets a second.
- **The last 30 s of `480.toml` were a driver's.** Its host took up to five of its eight cores from 276 s on. It alone had a queue, of 146,000 reports, and the servers that we watched took no longer to acknowledge.
