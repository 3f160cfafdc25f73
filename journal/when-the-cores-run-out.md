# When the cores run out

**Problem.** On a quiet machine at `38950fb`, other vehicles' worst second in `surge.toml` was 3.0 s, against an aim of 1 s. `triple.toml` had a p99 of 17 s
with a median of 1.1 s. A third of either, with cores to spare, met its aim. [Admission](admission.md) has that story.

Unless it says otherwise, each figure here is from one run on a tmpfs, on a 32-core VM of which other work took up to half. Each second we read every thread's time
running and waiting for a core (`/proc/PID/task/*/schedstat`), each socket's queue and drops, and the servers' counters.

## A backlog was hardly held back

In the worst second of a third of `surge.toml` on 10 cores, the busiest loop ran for 45% of the time and waited for a core for 47%, and sockets overflowed. Yet the servers
refused only 14% of packets, and saved 875,000 reports. Had they been shedding throughout, they would have saved about a third of that.

The shedder refused only in turns that were late. Such a turn is quick, so the next admitted all that it found. The work of that fell on later turns, on followers and on the driver.
So a fresh report waited a little everywhere, and then was dropped at a full socket. Backlogs now have a share for each packet read, which falls and rises smoothly
(`9732a6e`, `e057caf`). It also falls while the loop waits for a core, by the same reading that [holds back queries](queries-give-way.md).

| A third of the surge's backlog | Cores | Others' worst second | Cleared in | Datagrams dropped at servers | Driver's lag, p99 |
|---|---|---|---|---|---|
| Before | 10 | 1,122 ms | 7.3 s | 30,000 | 171 ms |
| A share that follows the loop's delay | 8 | 668 ms | 8.5 s | 0 | 372 ms |
| And its waits for a core | 8 | 324 ms | 12.0 s | 0 | 86 ms |

The last two were drafts, with flushes at a lower priority, a slower rise, and more credit kept. The whole of `surge.toml` has not been measured with the final constants.

The simulation chose those two constants. Its surge had begun to fail on `main`, where seed 1 had a second of 1.64 s against a bound of 1.5.

| Packets' worth of credit kept | The share halves, and doubles, in | A surge on four seeds: the worst second | The worst after 4 s | Four times capacity: the last long wait |
|---|---|---|---|---|
| 256 | 100, 300 ms | 1.26 to 1.88 s | 0.39 s | 60 s |
| 64 | 100, 300 ms | 1.22 to 1.61 s | 0.37 s | 62 s |
| 32 | 100, 300 ms | 1.05 to 1.40 s | 0.46 s | 65 s, which fails |
| 32 | 230, 300 ms | 1.38 to 1.75 s | 0.46 s | 57 s |
| 32, and twice the least share | 100, 300 ms | 1.47 to 1.74 s | 2.03 s | 51 s |
| **32** | **100, 150 ms** | 1.16 to 1.41 s | 0.68 s | 54 s |
| 32 | 100, 100 ms | 1.05 to 1.31 s | 0.94 s | 52 s |

So it is a trade: what spares fresh reports makes a long overload drain later. That took 49 s at `ca7405f`. Shedding after a burst of 50 ms in place of 150 showed no clear gain.
We did not measure whether the ranking of `ca7405f` had made the surge worse. In the drafts, fewer than 1,000 of three million packets were ranked as catching up, so it is unlikely.

### The same test failed again

Unrelated changes reshuffled the simulation, and seed 1 failed again. On 16 seeds, 7 broke the test's bounds, so it had been passing by luck. A trace showed two causes.
The share took most of a second to fall, and fresh reports were then refused for a queue that backlogs had built, which cost their vehicles another wait.

| The cut, when the loop is very late | Fresh reports are refused after | Seeds of 16 out of bounds | A long overload |
|---|---|---|---|
| As fast as ever | 500 ms | 7 | Passes |
| As fast as ever | 750 ms | 3 | Passes |
| Up to 8 times as fast | 500 ms | 2 | Passes |
| Up to 8 times as fast | 750 ms | 2 | Passes |
| Up to 8 times as fast | 1,500 ms | 3 | Fails: too few are saved at first |
| **Up to twice as fast** | **750 ms** | 1 | Passes |

Halving the least share kept some backlogs from clearing in 30 s. The chosen row was the best of about fifteen on those seeds, so it flatters. On 16 other seeds, one backlog did
not clear in 30 s. The bounds still hold for most surges, and not for all.

## Three times the fleet

**The loop lost to everything else.** The scheduler shares cores equally among threads, which hurts most the one that needs nearly a whole core. The busiest loop got half of one.
So it dropped and refused reports, and each of those came through the driver and the router again. Now flushes and compaction run at a niceness of 5, and so do a
drill's vehicles and router (`2f5716c`). Real ones would take no core from a server, and the driver's lag still counts in every wait. But runs before that commit
and after it differ in the driver as well as in the servers.

| The first 15 s of `triple.toml` | `3c77795` | A draft, with more credit kept | At `2f5716c` |
|---|---|---|---|
| Median, p99 and longest wait | 0.46, 5.1, 15.8 s | 0.38, 3.0, 10.9 s | 0.27, 2.8, 9.9 s |
| Refusals | 3,041,000 | 201,000 | 425,000 |
| Datagrams a report | 2.24 | 1.94 | 2.00 |
| Cores used by the driver and router in the tenth second | 12.3 | 8.8 | 8.8 |
| The driver's lag, p99 | 0.9 s | 1.9 s | 1.7 s |

**The aim of 250 ms is not shown.** The last run got about 16 cores, and no core was idle. Much of the waiting has only moved to the driver, where it is at least in order and costs nothing.

**The first seconds are dear.** In the first run, 15% of all samples in four early seconds were in the kernel, zeroing new pages, and 28% of the loops' were. This VM fetches each page from
its host on first use. The first flush then took up to 3.4 cores for a second. We changed neither.

**Why a minority starved** is from reading the code, since we never reproduced 20 s of it. A vehicle that reports six times a second uses up its allowance in a few seconds of delay, and
is then a backlog. Backlogs are meant to earn credit from every packet. But at a leader, the fresh packets that other servers had forwarded earned none, so nine in ten forwarded backlogs could
be refused, each for up to 3 s, in which the vehicle made two more packets' worth. That is mended. A third of the fleet on five servers cannot show it, since nothing is forwarded there.

- **A third of the fleet on 6 cores told us little.** Two runs of unchanged code had a p99 of 2.3 and 1.0 s. With the driver and router at a lower priority it was 1.3 s, with no refusal and no drop.
- **Shedding last a full packet of one or two reports,** since waiting cannot make it fuller, was in a draft that gave 2.5 s. We dropped it, because it would put an upload before other vehicles.
- **A driver that serves short queues first** was not built. It would hold backlogs back itself, and so hide what the servers do with them.

## The hotspot

It needed nothing. On a quiet machine at `efd9061`, the worst 5 s were 84% of the mean, and the queue was gone at 39 s. The 71% had been measured while the loop waited for a core.

## The driver and the router could not be made much cheaper

From here on, figures are from otherwise idle 8-core VMs, at `e057caf` or with the changes of `d3b147c`. A quarter of `triple.toml`'s vehicles, on five servers, make 300,000 reports a second.
This is one profile of seven seconds, after the first ten. That run's p99 was 74 ms, and its driver's lag 16 ms at the p99.

| | µs a report | The largest items |
|---|---|---|
| The driver's vehicles | 3.8 | SHA-256 and key derivation 11%, AES-GCM-SIV over 15%, copies 6%, prefetching 4%, the clock 3%, making payloads 2% |
| The router | 1.7 | The kernel 82%, led by parting each GSO buffer at the servers' sockets |
| The servers' loops | 3.7 | Copies 7%, SHA-256 5% |
| Their flushes and compaction | 2.9 | New pages 31%, SHA-256 21% |

The driver's profile is flat, and its largest part is the real vehicle's cryptography. It opens each ack twice, but that is what keeps the record independent of the library that it judges.
Saving a derivation, a payload and some readings of the clock would come to about a tenth of it, by arithmetic, so we left them.

At full size there are 16 workers and 16 router threads. Each worker uses every thread in turn, so a thread's replies go to many workers in short GSO buffers. We guessed that this was the waste,
and ran the same quarter with other numbers of threads. The loops do the same work in each, so their column shows how the machine's speed wandered.

| Cores used | Runs | Driver | Router | Loops |
|---|---|---|---|---|
| 16 workers and 16 router threads | 7 | 1.82 to 2.18 | 1.20 to 1.30 | 1.36 to 1.66 |
| A worker stays with one thread for 16 sends | 6 | 2.06 to 2.28 | 1.10 to 1.20 | 1.58 to 1.71 |
| It always uses the same thread | 1 | 2.06 | 1.01 | 1.58 |
| 16 workers and 4 threads | 1 | 2.15 | 0.85 | 1.60 |
| 4 workers, each always using one of 4 threads | 1 | 1.59 | 0.60 | 1.52 |

Staying saves a tenth of the router, which is 2% of the whole, and the waits were no better: p99s of 101 to 1,232 ms, against 113 to 718. More than that needs fewer threads or an uneven
load on them, and a router thread that fell behind is what once [kept a queue standing](admission.md#the-collapse-of-fleettoml-and-the-dip-in-tripletoml). We kept none of these.
One run at the full rate, on a machine so busy that the drill got about four cores, acknowledged about 90,000 reports a second and failed to drain.

## New memory is dear on these VMs

Touching 2 GiB of huge pages took **2.1 to 2.6 s of CPU for each GiB** on three VMs. Doing it again at once took 0.04 to 0.09 s, and after 30 s it was as dear as at first, because the guest hands free pages
back to its host. The 32-core VM gave 2.0, 0.15 and, after 10 s, 1.7. In the first seconds above, zeroing pages was 23% of the loops' samples and 12% of the driver's. Two thirds of the log's were
in getting pages, since a log on a tmpfs is new memory too.

By arithmetic, `triple.toml` puts 0.6 GB a second in five logs, and as much in memtables until the first flushes. That is over two cores, and 4 ms in which a loop stands still for each huge page.
Touching memory at the start would move that cost, but an idle server must stay under 64 MiB, and a machine that owns its memory does not pay it. So we changed nothing.

## Acks against offered load

[The plot](earlier-figures.md#acks-against-offered-load) is the first of three sweeps with two cores for the servers, each on its own VM. Capacity is the first step at which the p99 passed 250 ms.

| Cores for five servers | Capacity | Offered at the last step | Acks a second then | The best step's | The worst second of any step above capacity |
|---|---|---|---|---|---|
| 2 | 141,000 | 566,000 | 261,000 | 261,000 | 42,000 |
| 2 | 100,000 | 400,000 | 197,000 | 198,000 | 83,000 |
| 2 | 141,000 | 566,000 | 257,000 | 257,000 | 99,000 |
| 1 | 50,000 | 200,000 | 66,000 | 66,000 | **0** |

The second sweep fell to 170,000 at 283,000 offered. Two earlier sweeps on one core left the first 3 s of each step out, which flattered them, and even so fell to 57,000 from 65,000 in one step.
We traced three more steps by the second. One, at 565,000, gave only 195,000.

- **A load that arrives all at once costs a second or more.** The first second gave 29,000 acks there, and on one core the first two gave 11,000 and 33,000. Every packet then holds one report,
  sockets overflow, and all memory is new.
- **Most later dips are flushes.** On one core they took a third of it in the last four seconds, and acks fell to nothing. That is want of a core, and not the bound of 14 flushes.
  We ran that step twice more, in a development build on the busy 32-core VM, and no server had more than 6 unwritten. All five shards fill together, so the core had up to 25 flushes to share with five loops.
  In the first run flushes took 44% of the last second, which gave 4,755 acks, and one loop went 2.2 s without a tick. In the second, each loop ran for 5 to 12% of each late second, and waited for the core for 55 to 91%. We did not mend it.

## Five suspicions about admission

| Suspicion | Finding |
|---|---|
| Refusals ignore who asks | **Real.** A revocation first looks its vehicle up, and that was a query like any other. With readers flooding a server whose loop was short of a core, 46 of 50 revocations got a 503. With `d3b147c`, none did |
| `/v1/status` is unthrottled | **Real.** Each call asked every log. With 480 callers on six servers, the loops went from 0.3 cores to 1.1, and the called server sent its peers 1.3 and 1.6 MB/s. Callers now share four rounds: 0.6 cores and 0.14 MB/s, for more answers. Each answer is still copied on the loop |
| Junk can saturate the readers of the socket | True, by reading. A datagram must be opened to be known for junk, and the kernel drops the excess blindly. [The threat model](../docs/threat-model.md) lists it as raw volume |
| Hung queries of the archive block others | In part, by reading. They have their own slots at the disk. But the called server cannot tell which pages are archived, so they share a window and a throttle with that shard's other queries of their kind |
| A server that leads seven shards can reach the bound of 14 flushes | Possible, by reading. Backlogs stop at seven, and fresh reports can then fill a memtable in each shard. Only a shard with two unwritten stops, and only until one of the 14 is written. Its followers could then [hold it up for 5 s](bugs-found.md#followers-refused-the-entry-that-would-have-freed-them), which is mended |
