# Beside NATS, etcd and PostgreSQL

**The question.** On one machine and the same work, what do the usual alternatives spend on a report, and how long do they stop when a leader dies?

**Wrenfield took 16 to 45 µs a report, where the cheapest of them took over twice as much at each rate. But etcd with quick time-outs replaces a leader about as fast, and sooner than we do after a pause.**

## The method

One quiet 32-core AMD EPYC virtual machine ran each system as five servers on loopback, with one real disk whose sync took 0.2 to 0.4 ms. There was no radio and no delay between sites.
Each acknowledged a report once three servers had synced it. 200,000 sessions sent reports of 100 random bytes at a fixed rate. The other systems and ours ran alternately, three times each. The host withheld cores in the third round.

| System | Settings | What it did not do |
|---|---|---|
| Wrenfield at `24c18ea6` | Defaults, with each ack sent by itself. 14 s at each rate | |
| PostgreSQL 15 | `ANY 2` of four standbys, 16 connections, up to 500 reports in a statement, 2 GB of buffers, 8 GB of log | It has no failover of its own |
| NATS JetStream 2.15.1 | `sync_interval: always`, eight streams of five replicas, and a compare-and-append on each session's subject | It accepted a report beyond a gap. We found no setting for its elections |
| etcd 3.4.16 | Up to 100 transactions in a request. Quick time-outs are a heartbeat of 10 ms and an election after 100, as its guide to tuning allows here | It has one log, so more servers add no capacity |

The others had 5 s at each rate, from a client that batches over a few plain TCP connections. So they paid for no datagram, cipher, handshake or ack for each vehicle, and a real fleet would need a tier in front of them for those.
They do more than we do in other ways: SQL, consumer groups, watches and transactions.

## CPU

These are µs of all five servers' CPU for each acknowledged report, and then the p99 wait in ms, in each of the three runs.

| Reports a second | 20,000 | 100,000 | 300,000 |
|---|---|---|---|
| Wrenfield | 40, 36, 45; 25, 25, 25 | 20, 18, 21; 28, 27, 29 | 19, 16, 20; 745, 93, 492 |
| PostgreSQL | 296, 293, 184; 26, 21, 48 | 74, 77, 58; 160, 58, 102 | 45, 42, 48; 2,719, 372, 2,907. It saved 178,000, 286,000 and 159,000 a second |
| NATS | 462, 462, 427; 441, 181, 141 | 143, 145, 145; 2,027, 2,012, 2,234. It saved about 91,000 a second | Not run |
| etcd | 2,154, 2,133, 1,846. It saved under 10,000 a second, and refused most of the rest | 651, 665, 718. It saved 20,000 to 27,000 | Not run |

PostgreSQL's median wait was 3 to 10 ms at the lowest rate, and ours was 16.

**That is unfair to etcd.** At a fixed rate the client sends what has fallen due each millisecond, so its batches are small, and the release that we could install is old.
An earlier run of etcd 3.5.1, with full batches and two million sessions, saved 44,000 to 50,000 a second at 204 to 211 µs. By that method PostgreSQL's best was 31 µs, and NATS's 94. The guide gives each system its best figure from either method.

## A leader is lost

Each system took 500 reports a second. The others' client wrote through a survivor, and the figure is its longest time with no ack. It did not repeat what was refused or lost meanwhile.
Ours is the worst second's p99 of the vehicles whose own server and leader were both lost, with routes that take 1 s, three times in each run. It includes their retries, and with 100 such reports a second it is nearly their longest wait.

| ms | Killed | Paused |
|---|---|---|
| Wrenfield | 103, 202, 320; 70, 66, 84; 220, 176, 120 | 220, 171, 431; 146, 220, 549; 194, 539, 279 |
| etcd, quick time-outs | 118, 101, 127 | 263, 110, 130 |
| etcd, defaults | 959, 1,238, 1,307 | Not run |
| NATS, one stream | 6,147, 5,495, 4,510 | Not run |

Our vehicles reported every 4 s, so at the first loss each had only a few round trips to judge lateness by. We did not trace the slower pauses.

Every run of ours passed the drill's checks. Beside NATS's gap, one other check failed: etcd's with quick time-outs, after its overload in the third round. The output did not say which part, and it may only be that a refused session had no report to read.
