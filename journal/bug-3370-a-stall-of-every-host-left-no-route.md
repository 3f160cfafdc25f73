# Bug 3370: a stall of every host left no route

Status: fixed. Found from outside, by freezing every server, announcer and BIRD for 150 ms in each 5 s. No release had it.

With [BFD at 30 ms](routes-that-leave-in-100-ms.md) and the guide's router, the carrier had no route for 51 s of 60. At 0.3.0's 300 ms it always had one.

**Cause.** A failure of BFD ended the BGP session, with the last resort in it, and BIRD's hold-down doubled at each relapse.
We had also thought that routers choose the pace. But a router gives a server up by the server's interval, unless it asks for a longer one, and 0.3.0's example takes BIRD's default of 10 ms. So the new `bird.conf` alone would have quickened it.

**Fix.** A failure of BFD now only makes the route the worst there is. The server asks for long-lived graceful restart (RFC 9494), with no restart time and a stale time of 3 s, and both sides connect again in a second, with no hold-down.
The guide's router turns a stale route into a last resort that is longer than a live server's. It does so in a pipe, since BIRD keeps stale routes from a neighbour that lacks the feature.
`bird.conf` is back at 300 ms, which is safe with any router. The guide's step for the router quickens it, by one line in a file that the sessions include.

| Option | Outcome |
|---|---|
| Advise 300 ms where hosts may stall | No route was lost, but nobody knows beforehand that hosts will stall |
| 300 ms in one site | Tried. No route was lost, but that site took all the traffic, and its dead machines keep theirs for 0.9 s |
| A second session for the last resort | Not tried. It needs a second address for each server or router, in the plan too, and twice the sessions |
| Stale routes (chosen) | See below. It needs no address, and no change to the announcer |

The stale time must cover BIRD's shortest delay before it connects, which is 1 s, and a second try.

**Measured** with BIRD 2.0.12 in network namespaces, at a load average of about 280 on 32 cores. The carrier had graceful restart off. The stalls ran once for 60 s, and each death three times.

| Router | No route, under those stalls | A dead machine's traffic moved in | The carrier left a dead site in |
|---|---|---|---|
| The guide's, before | 51 s | 89 ms at the median | Not measured |
| The guide's, now | 0 s, and the carrier's kernel never deleted its route | 87 to 102 ms | 85 to 95 ms |
| 0.3.0's, unchanged | 0 s, and no route changed | 800 to 840 ms | 790 to 890 ms |

**Costs.** A dead site's stale route lasts 3 s, where its route lasted 0.9. It draws traffic in that time only if no site has a live machine.
No hold-down damps a host that keeps stalling for over 60 ms, so its vehicles move away and back each time. After a stall of every host, the first to connect takes all the traffic until the others do.
A stall of over about 2 s may still leave no route, as one of 0.9 s did before. No router but BIRD has been tried.

**Test.** `silent_machines_keep_a_last_resort` in `testing/anycast`. It lengthens the stale time to an hour, so that it waits for facts and races no timer.
