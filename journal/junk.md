# What junk costs

**Problem.** We aimed to double the junk that one core can discard, and to make it ten times with AF_XDP.

A quarter of all random datagrams look like packets, and each of those was answered with the hint that its ticket had expired. The other three quarters were read only to be dropped.

| Change | How |
|---|---|
| Hints have a budget of 5,000 a second | A vehicle cannot do without its hint, since silence is never a reason to shake hands. So beyond the budget, a sender that repeats its ticket from the same address is still answered, up to eight times a second |
| A socket filter drops what is malformed | It needs no privilege. The kernel has one count for its drops and for overflow, so it is on only above 10,000 malformed datagrams a second, and its drops count as junk only if the buffer was never near full. Behind a router it is not used |
| The XDP program drops the same | Before the kernel's IP and UDP |

| Option, by argument | Why not |
|---|---|
| Only a budget | Under a million a second, a vehicle would need 200 retries for its hint |
| Answer every repeat | A flood of one datagram would be answered in full |
| Drop packets whose seed or period is unlikely | Those of a vehicle that has slept, or whose clock is out, look the same, and need the hint |
| Filter always | `kernel_dropped_total`, which has an alert, would count every stray datagram |

An attacker who sends each forgery twice, an eighth of a second apart, is still answered for half of them.

## What it gains

**Both aims are missed, once the kernel's receiving is counted.** `testing/cost-a-datagram` sent 115,000 to 270,000 datagrams a second over a veth, with release builds of `c0e8f559` and `049b5814` in turn,
on a 32-core AMD EPYC VM whose host often took cores. These are µs of CPU a datagram in three runs, and in brackets the median of the server's own process.

| Junk | `c0e8f559` | Sockets | Times as much | AF_XDP | Times as much |
|---|---|---|---|---|---|
| Random | 3.55, 4.08, 3.71 (1.99) | 3.38, 2.32, 3.07 (0.91) | 1.2 | 2.38, 1.72, 2.00 (0.55) | 1.9 |
| Forged packets, which show the budget alone | 5.41, 5.80, 5.81 (4.04) | 4.40, 3.35, 4.07 (2.17) | 1.4 | 2.72, 2.12, 2.31 (0.87) | 2.5 |
| Malformed, which show the filters alone | 2.78, 3.08, 2.85 (1.26) | 2.16, 1.58, 1.89 (0.03) | 1.5 | 1.30, 1.04, 1.13 (0.02) | 2.5 |

In the server's own threads, which its vehicles wait for, random junk costs 2.2 times less by sockets, and 3.6 times less by AF_XDP.
What is left is the floor of a veth: 1.1 µs to drop a frame in XDP, and 1.6 to 2.1 to bring one to a socket's filter. In a profile, that was waking the kernel's thread, copying the frame, and freeing it.
A real card drops a frame before any copy, but we had none. No vehicles reported during these floods, so harm to them was not measured.
