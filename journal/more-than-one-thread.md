# A server on more than one thread

**Problem.** In `hotspot.toml` one server is both receiver and leader for 800,000 reports a second, for 20 s. To clear the queue by 45 s it must
ack 490,000 a second, and it managed about 400,000 at best. But a server of the real fleet sees 833 packets a second, and a wake-up costs about 20 µs. So
more threads had to cost nothing until they were needed.

**It was the loop.** At `33cea0c` the loop was always running or waiting to, and no other thread of any server used 6% of a core.

| The loop's time | Share |
|---|---|
| `recvmmsg` | 18% |
| Deriving keys and decrypting | 17% |
| The sessions' running hashes | 14% |
| The leader's tables, meter and index | 9% |
| Copying | 8% |
| TLS and TCP to peers | 8% |
| Sealing and `sendmmsg` | 7% |

## Two designs

**A. A pipeline** (`99ed738`, `efd9061`; kept). The server stays one state machine. Reading and opening come before it, and sealing and sending after it,
as batches that any thread can work. There is no mode: a batch of 1,024 datagrams goes to another thread, and the loop works a smaller one itself
with the same code. Turns grow longer as the loop fills up, so batches reach that size when it needs help.

- A reader reads only when the loop hands it an empty batch. So the excess waits in the kernel as before, and a hung loop answers no probes.
  The shedder is told the age of the oldest input, whether the kernel or a reader has it.
- If the sender is two batches behind, the loop sends for itself, which makes it late, and so sheds load.
- Nonces still come from one counter on the loop. What crosses to the sender is an ack with its nonce, which cannot be copied or changed.
- The leader checks a key's 10 s when it judges, so waiting can only make a packet older. A ticket's age is checked by the reader, from the clock after each read.

**B. Several receivers** (`0c27fcc`, `07e8f8c`; taken out by `64b093a`). Above 100,000 datagrams a second the loop gives the socket to three threads. Each is a
whole receiver, with its own replay window, shedder and block of nonces, and sends the loop batches as another server would. A lease of 250 ms
stops them if the loop hangs. At `07e8f8c` its unit tests need `NonceRange`'s field `shard` renamed to `prefix`; it was tested before that change.

## Figures

`hotspot.toml`, ended at 50 s. One run each, back to back, on a shared machine: the load average was 195 for B and 51 for A, and the loop
waited for a CPU a quarter and a fifth of its active time. Their bases were a few commits apart.

| | A | B | Target |
|---|---|---|---|
| The queue is normal again at | 41 s | 37 s | 45 s |
| Mean acks a second while it stood | 589,000 | 647,000 | 490,000 |
| The worst 5 s, as a share of that mean | **71%** | **69%** | 80% |
| The longest queue | 5.4 million | 2.8 million | |
| Datagrams a report | 1.50 | 1.71 | 2 |
| CPU a report, all servers | 6.0 µs | 6.7 µs | |
| Of that, the busiest loop; its other UDP threads | 1.55; 1.39 µs | 1.46; 2.03 µs | |
| Peak memory | 660 MiB | 738 MiB | |
| Lines, less those removed, with tests | 650 | 1,280 | |

Against one thread, in pairs of runs from the same base:

| CPU a report | One thread | A |
|---|---|---|
| A surge of 10 s, on a machine short of CPU: the busiest loop | 2.24 µs | 1.34 µs |
| The same: all servers | 5.17 µs | 5.17 µs |
| 833 packets a second at each of 15 servers | 39.8 µs | 38.6 µs |
| `fleet.toml`'s rates for 20 s, from about a tenth as many vehicles | 10.4 µs | 10.8 µs |

In the last two the other threads used no measurable CPU, in either design. Those are one pair each, and their differences of 3 and 4% are less than
runs differ by here. In an earlier run of the fleet the servers were starved of CPU, so batches grew and A's threads took 0.3 µs a report.

**Why A.** Both clear the queue in time. A is half the code and uses less CPU, and keeps one shedder, one window and one nonce counter. B needs a mode,
a lease, merged counters and a special path for hellos. It also divides the shedder's table of sessions among threads that each see a third of a vehicle's packets.

## What is missed

Neither keeps every 5 s within 80% of the mean. A acks about 420,000 a second early in the surge, and over 800,000 at times while draining. We take the
reason to be that early packets hold one or two reports and many are refused, while later ones are full. The machine adds to it: in another run the loop got
63% of a core during the surge, for about 430,000 acks a second, and waited for the rest. We have no run on a quiet machine.

B was clearly faster in the middle of the surge, and its queue peaked at half of A's. Probably that is because the window, the pending packets and refusals
leave the loop as well; we did not profile it. If the loop becomes the limit again, that is the work to move next.

## Wrong guesses

- Moving the whole receiver should free the loop far more than a pipeline. Over a run it saved 6% more, since hashing and the leader's tables are most of what is left.
- "A receiver knows nothing of any session, so it divides freely" stopped being true while B was being built, when packets came to be [ranked by their session's recent use](admission.md).
- A shedder that never refuses everything is right when refusing and saving share a thread. With three threads feeding one loop, B needed a hard bound as well.
- `SO_REUSEPORT` was dropped on paper. Every thread would wake at low load, and a router's few ports hash unevenly.
- Our first runs showed no gain from either design, because the loop spent up to 80% of its time waiting for a CPU. `nice` did not help: Linux's autogroups
  apply it only within a session. Until that was mended, only the loop's CPU a report told us anything.
