# Bursts are not slowness

On narrow links servers were ejected and stayed out ([bug 107](bug-107-three-overloads-outlast-their-causes.md)), and fresh reports waited for seconds in some floods ([bug 590](bug-590-fresh-reports-wait-in-some-floods.md)).
We traced each message's kind and length, and each link's queue. All figures here are simulated, from one run each.

The links were about a quarter used, but in bursts: 32 kB of pages, or a directory of 13 kB for each of four followers. One burst held a link for 200 to 400 ms, which was enough to eject its sender.
The successor then led more logs, and met the same bursts. The backlogs of a flood were hardly involved.

## The rule

A link is slow only if it cannot carry a server's usual output on time. So each server works out the queue that it would have on a link just that wide, and puts that in its latency probes (`slow/output.rs`).
A lag which that explains is no evidence, and nor is the rest of that queue while it shrinks. It takes effect once the upgrade is finalised.

| Tried | Result |
|---|---|
| Nothing, on ten floods that we chose as hard | 6 never became whole |
| One jump in lag counts for 100 ms at most | 2 never became whole, and one waited 3.3 s |
| A server says that it is busy after a burst | 1 never became whole. But a calm server was then busy a quarter of the time, and with the later changes a really narrow link was not ejected in 3 s |
| A judge excuses the whole site of a server that is busy, or that lately filled its link | Seed 70 still failed. A site's servers shared no log, and so no judge |
| A server that has sent a burst accuses nobody either | Eight tests of slow servers failed |
| A lag counts for nothing for 5 or 10 s after congestion | No gain |
| **The probe has the queue's length, and a server tells its site of bursts** | All of twelve hard floods became whole |

In `bursts_on_links_that_are_wide_enough_keep_nobody_out`, ten seconds without the rule had 48 elections and two servers out. With it none is out.

## The control group's leader

In `servers_come_back_to_narrow_links_that_are_wide_enough`, whoever led the control group was ejected in turn. It sent 12 to 17 kB of shards' rates every 5 s, and told all 60 servers each time that its lease came back.
It now tells them once a term, which was not enough by itself. The other holders also take turns to get the rates, so a successor's may be up to four samples old.

The test passes. **It has little margin:** of two other seeds, one passed. In the other, that leader's queue drained too slowly after the squeeze.

## Pages

With nobody ejected, a flood still waited 7.1 s. A flow of pages rested alone, took the queue of the others for distance, and then began again with 32 kB. One base went from 47 to 339 ms, and its limit to 96 kB.
Such a flow now rests only by the shared clock, its base rises by steps, and neither a rest nor a timeout gives it back its first credit. Together those made that wait 1.2 s. They were not tried singly.
Sending only one short part at a time while links lag changed little, and was dropped.

A flow whose whole round trip is shorter than the target may now grow fourfold in a round. A cold leader then answers all of 1,500 queries in 200 ms, against 1,349, so that test has its old bound.

**One of the twelve hard floods still waited 2.51 s,** against a bound of 2.49. Its link was full of pages and answers. By reading, each peer's flow begins with 32 kB, and answers of up to 4 kB take no credit.

## Padding stays

"No remedy may add traffic" is **not met**. With no padding, a server came back to a link that was too narrow within 15 s of the fault, and its test failed.
A trial now ends as soon as the server's own links lag, and does not wait for its neighbours to notice. That has no test of its own.

## The mechanisms, counted

| | `470dfff1` | Before this | Now |
|---|---|---|---|
| Files of mechanisms in `overload/` | 9 | 8 | 8 |
| Named constants there | 47 | 25 | 25 |
| Those of credit, pages and feeding | 0 | 21 | 23 |
| Those of `slow/` | 38 | 43 | 44 |
| Those of a leader's admission | 5 | 5 | 5 |
| All constants | 90 | 94 | 97 |

**There are not fewer,** and credit is a ninth mechanism. We removed none, and tried no removal but that of padding. By reading, each older one covers what credit does not.
The shedder is for fresh reports, which take no credit. The waitlist chooses times to retry. The queries' gate and queue share out the loop and the disks, and congestion stretches timeouts.

## What is left

- **Two surges of 64 take over 30 s to clear.** In both, one server's loop was about 90% used throughout, and one vehicle still had 14 or 90 reports. Four times the floor of backlogs did not mend the one that it was tried on.
- **`followers_that_are_full_of_flushes_...` still has no bound on a round.** Only its round of 1 kB reports misses the old 4 s, at 7.5 s. It begins with the server at its bound of 14 flushes,
  so the reports get in a few at a time, and each few is a flush. Giving them the room of fresh reports made it 9.3 s. We did not find which change began that.
- A lone backlog on syncs of 1 to 60 ms clears at 40 to 50 reports a second, since their spread passes for lag.
- Verdicts do not overtake entries, and a restart still makes about 25 syncs in a row.

## On real servers

Release builds of `84c3f9a6` and `533d65f5` ran `gray.toml` alternately, three times each, on a quiet 32-core machine. Its slow disk was left out, and its pauses came 40 s sooner. They are 72 commits apart. Figures are in ms.

| | Before | After |
|---|---|---|
| A late link's worst second | 782 to 791 | 778 to 782 |
| A narrow link's | 1,434 to 1,450 | 1,425 to 1,442 |
| The first pause's | 455 to 498 | 449 to 532 |
| Calm p99.9 | 185 to 192 | 209 to 393 |
