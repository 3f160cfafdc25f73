# A third of the full size, on separate machines

## The questions

One machine can drive neither a million reports a second nor hosts that take cores from single servers.

1. Do quick elections and vehicles' other paths stay stable on such hosts, and what does a failure then cost, with routes that take 10 s?
2. At what rate do ten servers of four cores give way, with 16.7 million vehicles and 50,000 queries a second, and what are their cores doing then?

**At 93bdb1ac they do not carry it.** With queries and a busy site they save about 400,000 reports a second of the million. A failure costs seconds, and not the half second that it does on one quiet machine.

## The method

`testing/on-machines` ran `workloads/full-third-rising.toml`, with a release build of 93bdb1ac's servers, new firmware and routes of 10 s. Each run was made once.

- Each server had a rented virtual machine of eight cores, was held to four from time 0, and sent each ack by itself. 16 drivers had eight cores each, and used trunks. Sites were 10 to 30 ms apart.
- **The hosts were slow and shared.** They took 5 to 17% of the typical server's cores, and 30 to 65% of the worst one's. The network ran in software.
- Servers fell silent by SIGSTOP, so their kernels still answered TCP.
- The second run had no queries and even sites, on the same machines. Four of its drivers were not ready in time, so it had three quarters of the rate.

A wait is the whole fleet's p99, in the typical second and then in the worst.

| Phase | First run: offered; saved | Wait | Queries that failed | Second run: offered; saved | Wait |
|---|---|---|---|---|---|
| Calm, 10 to 28 s | 375,000; 389,000 | 22 s; 27 s | 41% | 282,000; 281,000 | 237 ms; 491 ms |
| A server is silent | 375,000; 380,000 | 7 s; 14 s | 56% | The same | 261 ms; 1.2 s |
| Two sites of five are | 375,000; 338,000 | Over 100 s | 88% | The same | 1.3 s; 5.6 s |
| Two thirds of the rate | 692,000; 411,000 | Over 100 s | 99% | 520,000; 492,000 | 48 s; 56 s |
| The whole rate | 1,000,000; 361,000 | Over 70 s | 99% | 751,000; 601,000 | 33 s; 40 s |
| A third again | 375,000; 417,000 | Over 30 s | 97% | 282,000; 417,000 | Normal after 25 s |

No report was saved twice, and every answer was in order and held what was sent. Slices were judged alone, so most raised [the usual false alarm about nonces](nonces-in-one-slice.md). No disk was read.
The first run ended with 8.4 million reports unacknowledged, and five of its final audits were refused for want of connections.

## What the cores were doing

| µs a saved report | First run, calm | Second run, at 520,000 |
|---|---|---|
| The loop | 15.2 | 12.7 |
| Flushes and checkpoints | 8.4 | 8.4 |
| Sending replies, refusals among them | 4.7 | 6.8 |
| Reading datagrams | 2.8 | 3.8 |
| The log | 1.4 | 1.1 |
| Queries: HTTP; disk | 6.0; 2.6 | |
| **Readers' TLS handshakes** | **5.8** | |

1. **The loop is the ceiling.** It ran or waited for a core for 70 to 100% of the time, with a quarter to a third of the cores idle. Copying memory was its largest item, at a seventh, and then numbering and indexing.
2. **Late answers made readers dial,** which took an eighth of all CPU at the loop's own priority, and made 608,000 queries fail for want of descriptors.
   So a client's read now waits for a connection, and more are dialled quickly only while answers are prompt (`api/src/connections.rs`).
3. **Queries did not give way.** 33,000 a second were taken while 112,000 packets of reports were refused.
4. **A refusal costs as much to send as an ack,** and an overload made 240,000 to 600,000 a second.
5. **An overload is not shared.** With 5% more offered than saved, the typical report waited 0.7 s and the slowest 1% waited 50.
6. **A server that its host slows leaves the routes,** and its one sibling then has twice the load. That happened seven times in the second run.
7. In flushes and checkpoints the kernel's zeroing of pages was the largest item, at a sixth. Compressing and transposing the snapshot of 1.7 million sessions came to as much.

## After the changes that this led to

Readers now wait for connections, [queries are rationed and an overload is shared](sharing-an-overload.md), and [peers' TLS has left a busy loop](peers-beside-the-loop.md).
Those were judged in the simulation, or on one machine. Does the first run's group now hold a third of its rate, and how much does it save at most?

**It saves twice as much, and still misses every aim.** This is one run of the first run's workload, at 8c2eb582 with the audit log on. It had other machines, whose hosts took only 2 to 5% of the typical server's cores.
So part of the gain is theirs, and we cannot say how much.

| Phase | Offered; saved | Wait: typical; worst second | Aim | Queries that failed |
|---|---|---|---|---|
| Calm, 10 to 28 s | 375,000; 374,000 | 468 ms; 1.7 s | 150 ms | 4.8% |
| A server is silent, 29 to 44 s | The same | 491 ms; 1.1 s | 500 ms | 6%, to 62 s |
| Two sites of five are, and return | The same | 1.1 s; 12.9 s | 500 ms | 59% |
| Two thirds of the rate | 692,000; 589,000 | 65 s; 71 s | 150 ms | 94% |
| The whole rate | 1,000,000; 757,000 | 46 s; 56 s | 150 ms | 99% |
| A third again | 375,000; 602,000 | Under 1 s after 34 s | | 79% |

Every report was acknowledged, and no query failed for want of descriptors. The only alarm was the false one about nonces. No disk was read. The wait had already risen to 2.8 s just before the two sites fell silent, which we did not trace.

- **The ceiling has moved from the loop to the four cores.** At the whole rate the loop ran for 44% of the time and waited for a core for 37%, with 18% of the cores idle.
- A saved report then cost 31 µs: flushes and checkpoints 10.0, replies 6.1, the loop 6.0, peers 3.3, and reading 2.8. The kernel's zeroing of pages for flushes was the largest single item, at 6% of all.
- A third of all replies were still refusals, and the slowest 1% still waited over ten times as long as the typical report.
- In calm a query cost about 115 µs outside the loop, and readers' handshakes still took 6% of all CPU.
- The busiest site's servers need 200,000 reports a second. The most that one saved over a phase was 129,000.

The whole target was not run, since a third of it does not pass. The next things to try are flushes that touch no fresh pages, checkpoints that follow what has changed, and AF_XDP for the replies.

## With leads that stay, and with and without early copies

Two causes of that run's collapse have since been found: [leads piled up](bug-3680-leads-piled-on-the-last-servers-to-fill.md), which is fixed, and [early copies multiplied each late moment](bug-3682-early-copies-prolong-a-stall.md).
One machine cannot offer that load, so two questions are left for the same ten servers. Does the third pass now? And how much of what it still misses is due to the copies? The same workload with 0.3.0's firmware and routes of 0.3 s tells that, and is itself one of the aims.

**The third still fails, with either firmware, and worse than before.** These are one run each at 367cd837, one after the other on the same machines. Their hosts took 3 to 18% of the typical server's cores, and 27 to 53% of the worst one's. That is far more than last time, so the runs cannot show what the fixes gain.

| Phase | Offered | New firmware, 10 s routes: saved | Wait: typical; worst | Queries failed | 0.3.0's, 0.3 s routes: saved | Wait | Queries failed |
|---|---|---|---|---|---|---|---|
| Calm, 10 to 29 s | 375,000 | 390,000 | 1.2 s; 7.5 s | 62% | 369,000 | 7.9 s; 12.9 s | 3% |
| A server is silent | The same | 376,000 | 583 ms; 1.2 s | 26% | 361,000 | 25 s; 36 s | 1% |
| It has returned | The same | 373,000 | 2.7 s; 5.9 s | 63% | 374,000 | 171 s; 180 s | 25% |
| Two sites are silent, and return | The same | 369,000 | 7.0 s; 14.2 s | 82% | 315,000 | 141 s; 163 s | 83% |
| Two thirds of the rate | 692,000 | 638,000 | 75 s; 95 s | 97% | 445,000 | 105 s; 116 s | 92% |
| The whole rate | 1,000,000 | 664,000 | 78 s; 91 s | 99% | 579,000 | 78 s; 91 s | 94% |
| A third again | 375,000 | 622,000 | 48 s; 65 s | 96% | 446,000 | 48 s; 68 s | 90% |

No report was saved twice, and every answer was in order. Most slices raised the usual alarm about ranges of nonces, and we did not judge them together. No disk was read.
The first run ended with 625,000 reports unacknowledged, all of one driver that had fallen 7 s behind. The second ended with 9.5 million, of every driver. A report that is never acknowledged waits until the end, which caps the longest figures.

- **A return cost more than the failure.** In the first run the worst second was 3.3 s while the two sites were silent, and 14 s after they were resumed. A server that is resumed has 14 s of datagrams, queries and entries to catch up on. We did not trace which of those did it.
- **My guess was that the copies caused most of the miss. It was wrong,** or at least the second run was worse without them.
- **In that run one server took the whole of the busiest site.** Its sibling's host withheld two fifths of its cores, so that left the routes at 13 s and stayed out for 57. The other then read 140,000 to 180,000 datagrams a second, and acknowledged all of them.
  Its kernel dropped none and it refused none, yet vehicles' queues grew. So datagrams were lost before it, in the trunk or the software network. 0.3.0's firmware has no way round such a server.
- **After its two sites returned, that group saved less than it was offered** for the 25 s until the load rose, and refused up to 300,000 packets a second. So [bug 3035](bug-3035-a-collapse-outlasted-its-cause.md)'s kind of collapse is not gone at this size.

The restart, rekey, flap, backlog and reboots of `full-failures` were not run on separate machines, since calm already misses its aim.
