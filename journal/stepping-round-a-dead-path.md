# A vehicle steps round a dead server or site

## The problem

Routes take 1 to 10 s to leave a dead server or site, and its vehicles waited for that and then for their own back-off: 1.5 and 11 s at p99. A spike that sent up to three copies by other
paths cut that to 0.2 to 0.4 s, but sent 4.2 packets a report when every disk was slow. A vehicle also kept one port for life, so one bad NAT entry silenced it for 843 s (bug 3022).

Nothing on the wire changes. Any server takes any packet, and a copy is an ordinary retry with its own packet number, so its ack also says which path worked.

## How it was measured

The simulation, with 15 servers in five sites 8 to 32 ms apart, a radio of 40 to 60 ms, and 1,500 vehicles that report every 1 to 5 s. Routes take 10 s. Every site announces home, and sites take the
three further addresses in turn. Power is cut, so nothing tells the other servers. Servers were forced to the batch interval that they use at peak, which gives a p99 of 97 ms in calm. Each cell is one run.

Reports of the first second also wait for an election, which no vehicle can hurry. So these are the victims' p99 in the worst *later* second, in ms.

| Design | A server | A site | Two sites | Packets a report in the first 8 s of slow disks |
|---|---|---|---|---|
| 0.3.0 | 10,705 | 10,793 | 10,779 | 1.39 |
| Other paths, but only at timeouts (at light load) | 885 | 905 | 1,521 | 1.39 |
| Early copies, one at a time | 350 | 352 | 469 | 1.89 |
| The same, if the vehicle knew which address leads to its own site | 249 | 236 | 460 | 1.88 |
| One at a time, half as far apart | 338 | 288 | 345 | 1.89 |
| **Two at once, and then a third** | 235 to 355 | **236** | **346** | 1.91 |
| The third a quarter sooner | 228 to 336 | 237 | 314 | 1.92 |
| One address, and other ports | 826 to 934 | 10,570 | 10,876 | 1.91 |

A server has 30 to 60 victims' reports in a second, so its p99 is their slowest.

**Two at once does as well as knowing.** And there is no cheap way to know. Round trips differ by 8 to 36 ms between sites, under as much noise, and a vehicle has only a few samples a minute. An ack's nonce names a server but not its site.
A hint from the server would be a change to the wire.

**The third copy is not sent sooner.** On a steady radio three quarters of the threshold is less than a round trip, so it went every time.

**With one address,** all three spare ports lead to the dead server once in 27 times. Those vehicles waited up to 9.3 s, until a port was replaced at the eighth retry. It is now also replaced at the fourth and sixth.

## When a packet is late

At light load the batch interval spreads round trips evenly from 45 to 160 ms, and a bad radio gives them a long tail. The first wants a narrow margin and the second a wide one.
Bytes are over 0.3.0's, on a 100 ms radio with an exponential tail of 20 ms and 2% loss each way.

| Threshold, from the last 8 round trips | A site's victims at light load | Bytes over 2,000 reports | Over a boot's first 24 |
|---|---|---|---|
| The second slowest, half the spread, and 27%. Always two at once | 316 | 1.014 | 1.070 |
| **The same, but one copy first for 80 acks after a loss** | **308** | **1.011** | **1.049** |
| The slowest, half the spread, and 12% | 333 | 1.012 | 1.061 |
| The slowest, the whole spread, and 27% | not run | 1.006 | 1.017 |
| The slowest, 1.25 times its distance from the mean, and 15% | 408 | 1.012 | 1.043 |
| The same with 1.75 | 405, and some waited 826 | 1.014 | 1.029 |

A wide margin reaches the 250 ms timeout, and then there are no copies at all. I had expected the distance from the mean to tell the two shapes apart. With so few samples it did not.

The newest round trip always counts, with a quarter added, so one slow answer stops the next report's copies. After that it is left out if it was the slowest, or a failover would blunt the vehicle for the next fault.

### A quiet group

Below 100 reports a second for each server, one ack in twenty takes 60 ms more than the rest, which eight samples seldom show. There the choice above sent 1.06 to 1.08 packets a report for minutes, until the budget was spent.
A floor allows for that: the quickest round trip, plus 1.25 times as much or 100 ms. These ran with 5,000 vehicles and no forced interval, and the quiet group had 800.

| The floor holds back | Quiet group: packets a report in its second 30 s | A server: the whole fleet's p99 | A site's victims | Two sites' |
|---|---|---|---|---|
| Nothing (1,500 vehicles, forced) | 1.057 | 218 | 236 | 346 |
| Every first copy | 1.014 to 1.022 | 269 | 288 | 397 |
| The first copy, while in debt | 1.036 | not run | not run | not run |
| **That, and otherwise the second copy** | **1.026 to 1.028** | 228 to 263 | **295** | **352** |

So a quiet group misses the aim of 1.02, and its test allows 1.04. [Real processes](failures-measured.md) miss most of the aims for the wait, too.
With 5,000 vehicles calm costs 1.003. In the first second, which includes the election, the whole fleet's p99 was 280, 407 and 467 ms, and the victims' 477, 453 and 495.

### With quicker elections

Once a busy leader was missed by its frames, the first second was no longer the worst. These are the worst second's p99 of the whole fleet, and then of its victims, with 5,000 vehicles.

| Routes | A server | A site | Two sites |
|---|---|---|---|
| The aim | 250, 350 | 350 | 400 |
| 1 s | 239, 279 | 270, 277 | 349, 355 |
| 10 s | **263, 393** | 275, 284 | 349, 354 |
| 10 s, on another seed | **265, 396** | 277, 286 | 349, 355 |

A server misses with 10 s routes. I did not trace it, but the figures fit the budget's own caution. A victim is in debt when it tries home again after 2 s, so the floor holds that copy back, which gives 280 ms. That try has a single copy,
so the few that need a second wait 390. To stay away for 30 s from the first would avoid it, and would keep lossy radios from home.

### Three at once

[Real processes](failures-measured.md) then missed most aims. So we printed every packet of the victims that waited over 550 ms in a real drill with two dark sites, and found three causes.

| Cause | Change |
|---|---|
| A third of the victims have only the last further address alive, and that copy went twice as late as the first | With three further addresses, the third copy goes with the second. A slow group got all three anyway |
| A report that fell due among the copies took the last copy's path. When another path answered, it was still in the dark. The next report then met a gap, which stops copies, and both fell back on timeouts. One such took 1.2 s | It waits for the next copy or an answer. If it rode on a copy that lost, it is sent again by the path that won |
| One dead server marked the radio as lossy for 80 acks, so the next failure began with a single copy | It takes two losses |

Reading found a fourth. The copy of a try of home went to the address that had worked, but from the next port, which might lead to the dead server again. It now takes the very path that worked, and is not held back for debt.

The second cause needs reports under 250 ms apart, as a seventh of the peak's are by chance. It fits the steady 856 to 881 ms of that drill's victims, but we did not count them there.

These are the worst second's p99 of the fleet, and then of its victims, on two seeds. The 5,000 vehicles meet each failure in turn, so later ones find them in debt. Routes take 6 s, and 10 in the first row.

| Design | A server | A site | Two sites | Packets a report in 8 s of slow disks |
|---|---|---|---|---|
| The aim | 250, 350 | 350 | 400 | 1.3 |
| Before | 261 to 264, 298 to 383 | 281 to 288, 392 to 397 | 358, 362 to 366 | 1.87 |
| The try of home | 237 to 239, 279 to 283 | 360 to 375, 394 to 396 | 354 to 362, 359 to 372 | 1.86 |
| That, and three at once | 241 to 250, 277 to 283 | 285 to 373, 394 to 398 | 300 to 302, 300 to 306 | 1.85 |
| Those, and a margin narrower by a tenth of the round trip | 228 to 238, 277 to 283 | 360 to 372, 383 to 385 | 299 to 304, 290 to 307 | 1.85 |
| **All four changes** | **241 to 250, 277 to 283** | **272 to 273, 278 to 280** | **300 to 305, 296 to 309** | **1.85** |
| The try of home, and only one copy | 234 to 255, 525 to 528 | 514 to 518, 532 to 533 | 966 to 971, 981 to 983 | 1.60 |

The narrower margin gains about 10 ms, and would cost bytes on every jittery radio. Three at once costs a quiet group 1.035 packets a report in calm, where it was 1.027, and a radio that loses 0.5% 1.014 of the bytes, where it was 1.007.

The last row shows that the aim for slow disks and those for dark sites exclude each other. Even one copy misses 1.3, as 0.3.0's timeouts alone do, and it triples the wait beside two dark sites.

## The budget

A copy costs what 80 acks earn, up to a debt of 8. That bounds needless copies at 1.25%, and the spike's 4.2 cannot come back. Debt above 3 widens the margin, so a jittery radio keeps some budget for a real fault.

A copy that is answered in place of its first try is free, since a retry would have followed. That alone would be wrong in a slow group, which answers every copy at once: a copy's ack often wins, and the vehicle would take its refund,
learn too short a round trip and leave home. So it keeps the overtaken packet, and undoes all three if that is answered too.

| Radio: round trip, mean tail, loss each way | Bytes | Mean wait | Bytes over a boot's first 24 reports |
|---|---|---|---|
| 100 ms, 3 ms, 0.1% | 1.002 | 0.999 | 1.002 |
| 100 ms, 10 ms, 0.5% | 1.007 | 0.991 | 1.014 |
| 100 ms, 20 ms, 2% | 1.012 | 0.991 | 1.047 |
| 100 ms, 50 ms, 5% | 1.011 | 0.988 | 1.077 |
| 600 ms, 100 ms, 2% | 1.009 | 0.990 | 1.035 |
| 2 s, 300 ms, 2% | 1.001 | 1.001 | 0.998 |
| 8 s, 500 ms, 2% | 0.994 | 0.997 | 0.995 |
| 20 s, 1 s, 2% | 0.975 | 1.020 | 0.951 |

The last column misses the aim of 1.02 on bad radios. It is the first debt, of at most 8 packets a boot. A vehicle that began with no credit would meet its first fault with no copies.

At 20 s, replacing a port after every 8 retries lost answers and made reports wait 37% longer. Counting from the last answer on any path left 11%, and waiting for 32 on a slow link left 2%.

## What bounds the slow disks

The aim was 1.3 packets a report. When every sync turns 200 ms late, acks take 400 to 900 ms, and 0.3.0 itself sends 1.39 for the first 8 s. To its vehicle, the first report after that looks just like one sent to a dark site, until
well after the copies must have gone. So every design above spends about two more packets a vehicle, once: 1.9 to 2.0 over 8 s, 1.27 to 1.30 over 30 s, and then none.

Only the server can tell the two apart. It could send a receipt for a packet that it has held for too long, which would also spare the copies that a leader's death draws. That is a new datagram, sent just when a server is
overloaded, and a second reply to one packet. It was not tried.

## Going home

A lone loss moves a vehicle for only 2 s, or lossy radios would keep much of a fleet away from home. If home fails again it is tried every 30 s, with a single copy to the address that worked.
