# Fresh reports first in the driver, and 25 million vehicles

**The problem.** In a surge the driver ran over a second late, and the other vehicles' waits included that. No server could have been shown to keep them under 500 ms.
It also refused more than two million vehicles. Figures are single runs of release builds on a quiet 32-core EPYC virtual machine, with disks on a tmpfs, unless stated.

## Why fresh reports waited

- A worker served its vehicles in order of their alarms, so a fresh report queued behind every backlog's packets. Now a vehicle with a backlog, or a hello to make, is *put off*:
  it sends in slices of 0.5 ms, once nothing fresh is waiting. How long that took is reported, since a driver that holds bulk back is kind to the servers.
- No schedule could run past a step that was late, even for vehicles that no event names. Every worker also walked every other's steps.
- **The router lost them.** We had not guessed that. With the first two mended it dropped 1.1 million datagrams, and no figure had ever said so. Backlogs now have their own address
  and threads there. Each such vehicle keeps to one thread, so the instrument does not reorder its packets.

`surge.toml`, cut to 30 s and to its backlog, with the same servers:

| | Before | The first two mended |
|---|---|---|
| Driver's lag, p99 and most | 1,392 and 1,470 ms | 163 and 233 ms |
| Others' worst second | 3,850 ms | 1,827 ms |
| Cleared | 11.0 s | 9.4 s |

Steps were then put ahead of bulk, and the router divided. That surge was not run again, so what each gains by itself is unknown. A small one (100,000 vehicles, 1.8 million
reports of backlog, dev builds on four shared cores) then had a lag of 28 to 74 ms at p99 in three runs, and lost no fresh datagram.

| Also considered | Outcome |
|---|---|
| Separate workers for the vehicles that will go offline | Not built. Once its queue is empty such a vehicle counts among the others, and would still wait behind its neighbours |
| The router's fresh threads at the servers' priority ([patch](fresh-reports-first-in-the-driver.patch)) | In that small surge, others' worst second was 664, 1,311 and 315 ms, against 481, 590 and 541. Neither lost a fresh datagram. Try it again if a run does |
| Making a report cheaper for the driver | 600,000 a second ran with a lag of 3 ms at p99, before and after, on 5.8 cores. The second of lag once seen at that rate came with vehicles routed anew for each packet, which we did not repeat |

## Before and after the run

| Two million vehicles, 24 million reports | Before | After |
|---|---|---|
| Setting up | 47 s | 55 s, while the host held the cores back. The run below set up 45,000 a second, which would be 45 s |
| The audit, and the servers' compaction | 8 and 14 s | The same |
| Reading the disks | 5 s | 2 s. Every copy had gone into one tree, on one thread |
| Judging | 5 s, with deleting the record | 2 s, and 2 s more to delete it |

**Setting up is no quicker.** The machine is 96% busy with the curve arithmetic of real handshakes, half of it in the servers. Minting tickets would skip what the drill is there to test.
A sixth of it is waste: aws-lc works out the public key each time that it is handed a private one.

The judge used to parse a whole lane, and now parses 256 KiB of it at a time. In the run below it never took more memory than the vehicles had.

## A third of the target

`target-on-one-machine.toml`, cut to 110 s, with its backlog, a quarter of its reboots at the same rate, the flap and the rekey. The servers had no flow control yet.

| | |
|---|---|
| Verdict | All 12 checks held, for 8.3 million vehicles and 91 million reports |
| Setting up, compaction, reading disks, judging | 186, 103, 17 and 12 s |
| The driver | 7.7 cores; 8,057 MiB at time 0, and 10,134 at most |
| Its lag | At most 45 ms in calm. 79 ms at p99, and 507 at most, with 60 to 90 threads wanting a core |
| The backlog of 50 million | Cleared in 63 s, put off by up to 13 s. The router dropped 1.4 million datagrams, not yet counted by kind |
| Others' worst second | 10.5 s in the backlog, and 280 ms after it |
| Queries, 16,700 a second | 48% failed: nearly all in the backlog, and about 6% outside it. The result gave no reasons, and now does |

So one machine has room for a third in calm, and is full in the backlog. Half was not tried. Two slices of the whole `target.toml`, of 16,667 vehicles each, passed against a local group,
with 540 MiB a driver. It has not been offered whole.

**A parked vehicle still takes 1 KB.** 700 bytes are the library's, of which 320 are credentials. 128 are the keys to its last packet's acks, without which a late second "saved now" would go unseen.

What else stood in the way: vehicles' addresses ran into the attackers' at 4.2 million, the router pinned at most as many, two names could share a session, and [bug 425](bug-425-welcomes-taken-for-a-range.md).
