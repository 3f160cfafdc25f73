# Real anycast: who decides that a route leaves

## The problem

The guide had never been followed with real BGP. With BIRD 2.0.12 it gave [a group that was deaf](bug-381-the-documented-anycast-set-up-was-deaf.md), and, once that was mended,
[dead servers that kept their vehicles](bug-382-a-dead-server-kept-its-route.md). Routes must leave a fault within 2 s, yet a fault of the whole group must leave some route, since some shards may still work.

## What an unfit server announces

| Option | Outcome |
|---|---|
| A higher MED, as before | It stops at the next AS, and is compared only among routes from one AS. 30 of 300 vehicles got no ack for 50 s |
| Nothing | When every server is unhealthy there is no route |
| A longer AS path | It moved those vehicles. But a carrier's local preference for a customer outranks it, and a dead process still draws traffic |
| Nothing if a fitter peer is seen, and otherwise a last resort (chosen) | The fittest never withdraw. The last resort has all three marks: MED for the site's router, ten prepends for the networks beyond, and `GRACEFUL_SHUTDOWN` for local preference |

A site that is cut off cannot tell that from a fault of the whole group, so it keeps its last resort. That is the one case which relies on carriers' policy.

## Who tells BIRD

| Option | Outcome |
|---|---|
| The shell loop, as before | A second's sleep and a timeout of 2 s cannot notice a paused server in 2 s |
| The server itself | A dead or paused one says nothing |
| A process beside it, `wrenfield announce` (chosen) | It probes the vehicles' socket at each anycast address ten times a second. Its own death leaves the last resort |

The probe is derived from a secret and the server's id. A plain hello would be answered by another server when this machine lacks the address.
An overloaded server drops probes, and moving its routes would overload the next, so the API gives a second opinion after 0.6 s. That is why a pause takes longest.

The addresses are in `anycast.toml`, since the previous release refuses a `server.toml` with a key that it does not know.

## Measured

Routes have since been [made to leave sooner](routes-that-leave-in-100-ms.md).

These are the times from a fault until no route leads there from the carrier, in either family. They are from ten rounds of `testing/anycast/check --time 10` with BIRD 2.0.12 and a development build,
on one crowded machine of 32 cores. A real carrier adds its own time to converge.

| Fault | Median | Worst |
|---|---|---|
| A process is killed | 0.33 s | 0.41 s |
| A process is stopped with SIGTERM | 0.30 s | 0.36 s |
| A process is paused | 1.37 s | 1.49 s |
| A machine dies behind a switch | 0.92 s | 0.98 s |
| A server is cut off from its peers | 0.76 s | 0.83 s |
| A site is cut off from the others | 0.90 s | 1.24 s |
| All of a site's processes are killed | 0.34 s | 0.68 s |

The worst of 90 faults was 1.49 s, with a load average above 130 on 32 cores. The audit found all 82,451 reports accepted once.

The first measurement gave a dead machine 1.03 s at the median, but 12.7 s once in five. It timed until routes led to *all* the other servers, and the server that had been paused in the step before may be out.
The second timed only until none led to the fault, and still waited for the rest. Its logs showed that server judged slow in CPU after 4 of its 10 pauses, and out of the routes for 13 to 47 s.
