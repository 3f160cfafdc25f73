# Pacing credit

With [credit](bulk-on-credit.md), other vehicles still waited a little over 500 ms beside a backlog. A trace of one lane in `backlog-on-finite-links.toml` showed two causes.

- **Bursts.** One verdict freed a whole window, which left as one batch and became one entry. 80 kB for four followers holds that link for 100 ms. A round's least delay is that of the head of its burst, so the controller never saw this.
- **Swings.** The limit went between 31 and 85 kB every 2.3 s. A leader's reported lag is several rounds old, which is too late for a gain of one half.

## The options

Each is one simulated run: ten servers with 600 kB/s each, 2,000 vehicles, and 200 backlogs of 1,000 reports.

| | Others' worst second, ms | Cleared in, s |
|---|---|---|
| Before | 471 | 13.0 |
| Bursts of half the limit | 313 | 12.8 |
| Bursts of a quarter | 294 | 10.8 |
| A gain of a quarter | 310 | 12.5 |
| A round's mean delay in place of its least | 241 | 16.2 |
| **Bursts of a third, and a gain of a quarter** | **249** | **10.2** |
| The same, paced at 1.1 limits a round and not 1.25 | 245 | 12.2 |
| The same, believing 70% of a reported lag | 256 | 11.8 |

On real processes and a crowded machine the chosen row gave 510 ms and 100 s. A target of 60 ms gave 831 ms and 94 s, so it stays at 40. By calculation the busiest servers' links need about 83 s.

The pace replaced the special rule for a message that is longer than the limit. It must forgive such a message once it has left no queue, or a follower on a quick network takes seconds over each large entry.

**Verdicts and heartbeats do not overtake entries.** We did not build that. In these drills the queue is in the link and not in our sockets, so no order of sending could help. Only a shorter queue does.

## A surge on a full loop

A flow that rested took its first credit again afterwards, even while its leader reported a long queue. It also sent a packet a round while resting, which was far more than its limit. So waits doubled every 10 s.
Both are mended, and what each round adds is a third less, to match the lower gain. Half as much failed the test of fairness.

| `known_issue_107_every_surge_keeps_to_its_bounds` | Seeds whose waits were out of bounds | Not cleared in 30 s |
|---|---|---|
| With packed reports and the pace | 7 of 24 | 0 of 24 |
| And these mends | 0 of 64 | 2 of 64: 36 and 40 s |

## Checkpoints

A checkpoint of over 32 KiB is now held by its source, and asked for in parts on credit. We have no figure for what that gains. In the drills a checkpoint is under a megabyte, and we did not simulate one that is large for its link.

## Floods in the storms

Two storms in five now end on links of three to seven times their need, with backlogs (`storm/flood.rs`). Fresh reports must flow, and the queues must end.
Its first bound on the time was by the links, and seed 21 missed it. Syncs there take anything from 1 to 60 ms, which passes for lag, so a lone backlog got a packet in every few round trips.
**That is not mended.** The check now asks only for ten reports a second from each backlog.

It also asked that every server be back in the routes within 90 s, on those links. Seeds 41 and 46 were not, so **it no longer asks that.** With no reader and no backlog, on links of about 220 kB/s that were a quarter used,
up to four servers were still being ejected. We suspect bursts such as the directory's, which changes every 2 s in both seeds, but did not trace them. It is the open part of [bug 107](bug-107-three-overloads-outlast-their-causes.md).

Nor is `healthy` held to its promise of acks during a flood. In seed 311 a backlog was refused for 8 s, beginning 0.8 s before a look, and `status` takes 3 s to tell of refusals.

Both checks have [since been put back](bursts-are-not-slowness.md).

## What is left

- Uploads to the archive keep a fixed rate, and so does the cap on copies.
- `wan-rebuild.toml` kept the busiest link full, and from 5 s after the crash had three seconds of 505 to 548 ms. That was one run, on a crowded machine.
- With `buffer_ms = 5`, `wan-backlog.toml` lost most of its acks before any backlog came. A batch's entries leave together, and overflow so short a buffer.
- A follower's credit rests by its leader's own clock, and not the shared one.

## On a quiet machine

Release builds of `470dfff1` and `e00b69b8` ran alternately, three times each, on a 32-core VM with a tmpfs, and with the later one's lab and vehicles. These are all the runs. A wait is other vehicles' worst second, in ms.

| | `470dfff1` | `e00b69b8` |
|---|---|---|
| `outages`, only its last fault, twice in 36 s: wait | 1,729; 1,663; 1,696 | 1,671; 1,638; 1,671 |
| `gray`, only its freezes: wait | 631; 627; 475 | 500; 479; 455 |
| `all-disks-slow`: wait; lowest acks a second | Not run again | 4,948 and 0, each time |
| `wan-backlog`: wait | Not run again | 241; 231; 228 |
| Cleared in, s | | 75.1; 71.5; 72.3 |
| `surge`, only its backlogs, in 36 s: wait | Not run again | 279; 189; 225 |
| Cleared in, s | | 14.3; 10.6; 9.9 |
| Peak memory of a server, MiB | | 773; 787; 816 |

All of those passed their checks. The new servers' `outages` and `gray` shared the machine with three more drills, and the old ones' did not. `surge` ran alone, and its router dropped 32,000 to 55,000 datagrams of bulk.
The commits differ in much besides this work, such as packed reports and the cost of a turn. **`backlog-on-finite-links` gave no figures:** our limit of 170 s stopped all three runs after their audit.
One run of the dev profile on a crowded machine passed, with a wait of 379 ms, and cleared in 101 s against an aim of 100.
