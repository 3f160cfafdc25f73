# Where the time goes at full size

## The question

The target is now 50 million vehicles and 3 million reports a second on 30 servers of four cores. One machine cannot even drive a third of that.
Does release 0.3.0 carry it? Where does a report's wait go, in calm and in a failure, and which servers are last, and why?

**It does not.** It holds 50 million vehicles at 1.1 million reports a second, beside 150,000 queries. A step to 2.1 million collapses it to about 1.25 million.

## The method

One run of `workloads/full-size.toml`, with a release build of c0e8f559, whose lab was allowed 50 million vehicles. `testing/where-time-goes` read each server every second, and made the rows.

- Each server had a rented virtual machine of eight cores. From time 0 it was held to four, and sent each ack by itself, as on real anycast. It had six handshake threads, to shorten the set-up.
- 48 drivers had eight cores each, and used trunks. The network ran in software, partly on the servers' cores. Hosts took cores from many machines, and processors differed.
- Sites were in five pairs, 15 to 36 ms apart, with 8 ms within a pair and within a site. The radio added 40 ms, and routes took 0.3 s.
- Server 2.1 was cut off from 43 to 58 s, which is 8 s later than the file says.

## The table

A cell gives the median machine, the one at 90%, and the last. The waits are of the 48 slices of the fleet, and the rest of the 30 servers.

| | The limit | Calm, 34 to 42 s | A server is dark, 42 to 48 s | Two thirds, 70 to 95 s | Full, 95 to 125 s |
|---|---|---|---|---|---|
| Millions of reports a second: offered; saved | 17 | 1.12; 1.11 | 1.12; 1.12 | 2.08; **1.27** | 3.0; **1.23** |
| The typical report's wait, ms | 58 | 112, 179, 193 | 120, 187, 196 | 3,300, 84,000, 93,000 | 27,000, 84,000, 85,000 |
| The slowest 1% in a typical second, ms | 58 | 161, 1,170, 1,200 | 241, 2,570, 2,830 | Over 100,000 | Over 90,000 |
| The same in the worst second, ms | 358, if a server dies | 225, 7,700, 8,000 | 365, 4,550, 5,050 | Over 100,000 | Over 100,000 |
| From a packet's reading to its ack, mean ms | 16 | 51, 94, 213 | 61, 108, 699 | 479, 675, 813 | 636, 936, 1,549 |
| Of that, from proposal to commit | 16 | 32, 51, 196 | 37, 64, 89 | 245, 550, 1,241 | 500, 946, 2,846 |
| Of that, a log's write and sync | 1 | 3, 8, 18 | 4, 9, 24 | 9, 14, 17 | 9, 20, 25 |
| Four cores: computing, % | | 24, 28, 30 | 23, 29, 33 | 43, 46, 49 | 44, 48, 50 |
| In the kernel, as to send, write and wake, % | | 22, 25, 28 | 23, 26, 36 | 28, 30, 32 | 27, 31, 33 |
| In the network's interrupts, % | | 6, 7, 8 | 6, 6, 9 | 7, 8, 8 | 7, 8, 9 |
| Taken by the host, % | | 4, 23, 50 | 7, 31, 38 | 3, 16, 30 | 2, 15, 38 |
| Idle, % | | 43, 50, 61 | 38, 48, 76 | 18, 31, 46 | 16, 23, 29 |
| The loop: running, % | | 66, 75, 83 | 67, 78, 83 | 67, 73, 79 | 67, 75, 81 |
| The loop: waiting for a core, % | | 9, 20, 44 | 11, 25, 44 | 22, 27, 35 | 24, 36, 45 |
| The disk: busy, % | | 13, 24, 34 | 14, 23, 30 | 15, 26, 43 | 20, 26, 35 |
| CPU a saved report, with the queries, µs | 6.9, without them | 42 | 43 | 62 | 70 |

The longest waits are cut short by the end of the run. No server took over 5.1 GiB at the end of a phase.

**How the limits were counted.** A wait is the radio's 40 ms, 2 to reach the server, 15 to the nearest pair of other sites, and 1 for a sync. If a vehicle's server dies, it also waits 300 ms for routes.
The 6.9 µs is the sum of each step's floor with UDP sockets, for a report of 113 bytes, by an earlier review's measurements and estimates. So 120 cores could save 17 million a second.

**Where a calm report's 112 ms go.** 40 are the radio, and 32 are replication, of which the disk is 3. About 19 pass in the server before the proposal or after the commit.
The other 21 are in sockets' queues, the trunk and the driver, which this does not tell apart.

**The dark server's own site** had a worst second of 1.76 s, against a limit of 0.36, and was back under 0.25 s in the fourth second.

## Why the last were last

| Who | Why |
|---|---|
| Site 5, in calm | More work. It has a fifth of the fleet, and took 36 s to clear what queued when the load began from nothing. Its waits reached 25 s |
| Site 5, from 42 s | A slower machine. The host took about 40% of server 5.1, whose syncs went to 24 ms. That cost 5 s, which is more than the dark server did |
| Site 9, at 36 s | A slower machine. The host took half of server 9.3 |
| Everyone, from 70 s | Waiting for a core. Each loop ran for two thirds of the time and waited for most of the rest, so commits took 250 ms and vehicles sent again |

In the collapse the threads named `api` went from 1 to 17 µs a report, which is 0.7 of a core on each server. Meanwhile 5.2 million queries were refused for want of connections.
We take that for TLS handshakes of readers that dial again, but did not profile it there. Once the load had fallen back, the group saved only 1.5 million a second, and 6% of all reports were unacknowledged at the end.

## Reports or queries?

The full run left one more question: is it the reports that fill a server, or the queries beside them?
So a sixth of it ran on five servers, with even load, no delay between sites and no fault, once without queries and once with them. These hosts took nothing.

| Reports a second for each server | Without queries: a typical second's p99; CPU a report; idle | With 5,000 queries a second each |
|---|---|---|
| 37,000 | 73 ms; 22 µs; 72% | 75 ms; 38 µs; 54% |
| 69,000 | 94 ms; 21 µs; 56% | 106 ms; 33 µs; 34% |
| 100,000 | 105 ms; 23 µs; 36% | **13.6 s;** 35 µs; 12% |

So on sound machines the reports alone fit at the target's mean rate. A query costs 115 to 170 µs, which is as much as five to eight reports, and the queries tip it over.
The busiest site needs twice that rate, which four cores cannot give at 23 µs. An earlier sixth, whose hosts took over a quarter of two servers and of most drivers, collapsed at 69,000.

## What stands in the way

1. **Queries compete with the loop for cores.** Refusing one by closing its connection seems to cost more than answering it. They need a budget, and the loop needs to come first.
2. **Flushes and checkpoints cost 7 to 9 µs a report,** a third of all, with 1.7 million sessions to a shard. In one profile the kernel's zeroing of fresh memory was a quarter of that. Zstandard, SHA-256 and the session snapshot came next.
3. **Sending acks costs 4.4 µs,** in the kernel.
4. **An overload feeds itself.** Saved reports fell below what the same servers could do, with a fifth of their cores idle. Bug 3035 looks alike.
5. **One starved server costs its site seconds,** and such hosts are common: in most phases, one server in ten lost over a fifth of its cores.

## What the checks said

Each slice was judged alone, by 0.3.0's checker, and no disk was read. No report was saved twice, and every answer that came was in order and held what was sent. Besides the unacknowledged reports, there were three kinds of alarm in the full run:

| Alarm | Our reading |
|---|---|
| A range of nonces was granted twice, 51 times | [The judge says that of one slice](nonces-in-one-slice.md). No server restarted, and no nonce repeated within a slice |
| A query lacked acknowledged reports, 248 times | The 30 that were listed are final audits that were refused, while other slices still overloaded the group. The rest were not seen |
| A vehicle let go of reports with no ack, 22 times | Probably [bug 2071](bug-2071-the-labs-checker-knew-no-welcomes.md) of that checker, which knew of no ack in a welcome. There were 108 handshakes at about those times. The records are gone, so this is not proven |

## What went wrong in measuring

The first sixth read the metrics as an admin, whose connections the queries had used up, so it has few readings. Summing threads missed the flushes, whose threads end, and understated CPU by a third.
