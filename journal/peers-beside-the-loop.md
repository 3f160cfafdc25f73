# Peers beside the loop

**Problem.** One thread judges, indexes and proposes all of a leader's reports, and a review found a quarter of its time in TLS and TCP. That thread limits what one server can take.

## The design

The mesh has an epoll of its own, and a lock. A loop that runs for under half of the time works it as before, so a calm report meets no further thread.
Above that, a thread sends each turn's frames, and reads the links every millisecond. It stops below 30%. Time spent waiting for a core does not count, since another thread would wait too.

Failure detection takes silence for death, so no turn may lack its input. If the thread has not read every link within 4 ms, the loop takes the lock and reads for itself. It likewise sends any frame that has waited that long (bug 3560).
The thread works only for 100 ms after the last turn, or its receipts would hide a loop that hangs. Frames that it has read from a peer are dropped if that peer is then removed or revoked.

| Option, by argument | Why not |
|---|---|
| A thread that always owns the links | Two more wake-ups at every hop of a calm report. A starved thread would make every peer look silent |
| Lend the mesh for each turn's sending | A full loop begins its next turn by reading, so it would only wait |
| A loop for each core | [It divides the nonces, the shedder and the log](more-than-one-thread.md) |

Acks also have a second sender now. Without offload one costs more than the loop spends on its report, so a single sender would fill first.

## What it gains

**Both aims are unmet: 0.7 of 0.3.0's CPU a report is missed, and 1.4 times its ceiling is not shown.**
Release builds of `c0e8f559` and `049b5814` ran in turn, three times each, on a 32-core AMD EPYC VM whose host often took cores. The second has other changes than these, and none to batching.

| µs of CPU a report, with every ack sent singly | `c0e8f559` | `049b5814` |
|---|---|---|
| `testing/cost-a-datagram reports`: 100,000 a second to one server of five | 15.0, 18.1, 16.6 | 20.5, 16.1, 19.4 |
| Of that, the kernel's receiving, which neither changed, and so shows the machine's speed | 2.11, 2.49, 2.37 | 2.67, 2.10, 2.63 |
| `fleet.toml`, cut to 25 s | No result, 24.9, 26.7 | 30.0, 25.6, 28.7 |

In proportion to the second row, the newer build costs about 6% more. We did not find which change did that.
The third row says little: the machine was full, the driver was 0.7 to 4 s late, and every p99 was over 2 s. The older build's last run failed a check, which we did not read.

`testing/ceiling` gave no result for `c0e8f559` in the 110 s that we allowed it. For the newer build, in three runs:

| Offered a second | A typical second's p99, ms | % of a core: the loop | The peers' thread | Readers | Senders |
|---|---|---|---|---|---|
| 150,000 | 52, 55, 315 | 47, 40, 51 | 9, 8, 8 | 18, 17, 41 | 75, 63, 89 |
| 200,000 | 7,995, 3,228, 2,998 | 69, 64, 66 | 9, 8, 8 | 76, 78, 86 | 135, 151, 160 |
| 250,000 | 6,291, 938, 179 | 52, 50, 43 | 6, 7, 7 | 60, 61, 52 | 124, 142, 127 |
| 300,000 | 9,044, 91, 164 | 54, 38, 48 | 9, 4, 10 | 79, 59, 74 | 149, 138, 156 |
| 350,000 | 15,139, 7,471, 7,471 | 47, 58, 64 | 6, 8, 9 | 61, 86, 88 | 132, 159, 159 |

- **The thread takes 4 to 13% of a core off the loop,** about a sixth of its work. It saves no CPU.
- **Without offload the loop is not the ceiling of four cores.** It never ran for over 69% of the time. Sending acks took one and a half cores, which one sender could not have given.
- **The step to 200,000 collapsed each time,** though two runs went on to hold 300,000. Readers and senders did twice the work that its reports need, so we take it for retries. [They were early copies](why-the-ceiling-collapsed.md).

## The profile beside the roofline

It is of `93bdb1ac`, by `perf` on a shared machine: five servers on a tmpfs, and 100,000 reports a second to one, without offload. The run cost 16.9 µs a report, which is divided here by samples.

| µs a report | Measured | The review's floor with sockets |
|---|---|---|
| The threads that seal and send acks, nearly all in the kernel | 4.5 | 2.9 |
| The receiver's loop, which also led, and read and sent the smaller batches; and its readers | 6.0 | 1.8 |
| The four other loops | 3.0 | 1.3 |
| Flushes and compaction | 2.1 | 0.5 |
| Logs | 1.3 | 0.4 |

It is flat. The largest functions of that loop were copies (6.0%), indexing (5.1%), triage (4.7%) and SHA-256 (3.3%).
Its hottest instructions were loads from five tables, met one after another, so those lookups now overlap, 64 at a time.
In a later profile, by AF_XDP at half the rate, indexing was 1.8% of the loop and triage 1.6%, but judging, which now does the waiting, rose from 1.5% to 4.6%.
That is a few percent of one thread, and **no whole run shows it.** Copies were not cut: our one attempt to find their callers gave no profile.
