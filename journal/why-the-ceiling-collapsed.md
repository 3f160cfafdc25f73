# Why the ceiling collapsed

**Problem.** `testing/ceiling` [collapsed](peers-beside-the-loop.md#what-it-gains) at 200,000 reports a second, and on separate machines an overload made acks fall. Was it the driver or the servers?

**It was neither alone.** The new firmware's early copies multiplied one late moment, and servers served every copy in full. On separate machines, leads also [piled up](bug-3680-leads-piled-on-the-last-servers-to-fill.md).

## The trace

Release builds ran on a quiet 32-core AMD EPYC virtual machine, with disks on a tmpfs. Five servers had four cores each, and sent acks singly. One got all of 300,000 vehicles' reports, over no radio.
The rate rose from 150,000 a second to 350,000, by 50,000 every 4 s. We read the servers' counters and threads each second. Each row is one run, and all passed their checks.
The newer servers are `244e1462` with [switches](why-the-ceiling-collapsed.patch).

| Servers | Firmware | The first step with a p99 of over 1 s | The worst second's p99 | Packets a report |
|---|---|---|---|---|
| 0.3.0 | 0.3.0 | 300,000 | 7.2 s | |
| Newer | 0.3.0's timing | **None** | **190 ms** | 1.00 |
| Newer | Current | 250,000 | 4.1 s | 1.46 |
| No lead is handed over | Current | 200,000 | 5.8 s | 1.59 |
| That, and batches stay short | Current | 200,000 | 3.4 s | 1.60 |
| That of the fourth row, and copies are dropped while short of CPU | Current | 150,000, as it ended | 6.4 s | 1.49 |

A collapse went like this, in the fourth row. The driver's lag was 13 ms at the p99.

| Thousands a second, of 200 offered | Datagrams read | Dropped by the kernel | Saved | Acks | Refusals |
|---|---|---|---|---|---|
| The first second | 379 | 123 | 155 | 369 | 0 |
| The second | 328 | 471 | 126 | 193 | 143 |
| The third | 356 | 261 | 145 | 160 | 199 |
| The fourth | 267 | 1 | 192 | 179 | 85 |

So 800,000 datagrams arrived for 200,000 reports, which is each with its three copies. A copy whose original is lost costs its vehicle no budget, so the flood went on until refusals stopped it.
With no radio, a vehicle copies after a few tens of milliseconds. We did not find which pause came first. Most collapses began in a step's first second.

- **A wrong guess:** that the change from 90 batches a second to 30 made acks late. Short batches collapsed too.
- **Another:** that to drop copies while short of CPU would do. That reading takes most of a second, and the flood is quicker. [The fix](bug-3681-early-copies-filled-one-server.md) always drops them.
- Copies that go to further addresses [remain](bug-3682-early-copies-prolong-a-stall.md).

## Flushes, checkpoints and the log

**Nothing here was made cheaper.** This is the profile of ten four-core servers that were offered a million reports a second. Each share of the samples is taken of that run's 31.4 µs a saved report.

| µs a saved report | Measured | The review's floor with sockets |
|---|---|---|
| Flushes and checkpoints | 8.0 | 0.5 |
| Of that: the kernel's new pages; merging and hashing; compressing the snapshot | 2.2; 2.3; 0.9 | |
| Sealing and sending replies, of which over a third were refusals | 6.9 | 2.9 |
| The loop and peers | 9.3 | 2.1 |
| Reading and opening datagrams | 3.1 | 1.0 |
| Copying entries that linger in the log | 1.7 | 0 |

- **The snapshot is a smaller item than we had thought,** and it already [has two layers](parked-vehicles.md). With none of its cost, the busiest site would still lack a third of what it needs.
- **The log's copying** had been counted among the flushes. A switch put it off until the log was three times its live entries. On a real disk, at 224,000 reports a second on five servers, that gave 18.1 µs and 2,207 bytes written a report, against 18.4 and 2,219.
  So that load hardly copies, the switch is not shown to gain anything, and it is only in the patch.
- **New pages.** Flushes already reuse their buffers, and the allocator keeps freed memory for a minute. These machines [fetch each page from their host](when-the-cores-run-out.md#new-memory-is-dear-on-these-vms) on first use, and every new piece adds to the page cache. Our profile does not part those pages from the heap's.
  To keep parity and inputs out of that cache would spare a short run two thirds of those pages, by arithmetic. But a compaction would then read them from the disk, so we did not build it.

## `surge`'s backlog

It had taken [17.5 s against 0.3.0's 11.0](failures-measured.md#two-dark-sites-again-and-the-other-workloads), after two failures. We ran its backlog alone, once for each row, with each release's own firmware. The vehicles returned at 13 s.

| Servers | Thousands saved a second, from 24 to 26 s; from 26 to 28 | The most datagrams a second | The worst second's p99 |
|---|---|---|---|
| 0.3.0 | 1,116; 675 | 542,000 | 371 ms |
| `244e1462` | 610; 410 | 1,173,000 | 322 ms |
| With batches that stay short | 1,424; 371 | 1,043,000 | 1,368 ms |

Fresh reports are 409,000 a second, so the newer release finished first, though the host was shorter of cores in 0.3.0's run. **So the backlog alone is no slower, and the miss is not explained.** It may need the failures before it.
The newer release's servers read twice the datagrams, which fits bug 3682. `wan-steady-loss` was not traced.

## An idle server

The audit log's thread woke ten times a second, which was 4% of an idle server's CPU on a busy machine. It now sleeps until a line comes. The loop wakes 3 to 8% more often than 0.3.0's, and its profile is flat. We did not time it again, and expect it still to cost more than 0.3.0.
