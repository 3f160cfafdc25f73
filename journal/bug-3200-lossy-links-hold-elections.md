# Bug 3200: lossy links hold elections

Status: fixed. Found while checking [promised frames](promised-frames.md) for needless elections, but 0.3.0 has it too. It cost waits, and lost nothing.

## What happened

Simulated servers take 120 reports a second each. Every link then loses frames, and each loss holds its connection up for 200 ms. At 1%, a group of five held about an election a second.

A trace showed that nearly all were takeovers. Each link was stalled for part of the time, and was compared with the *median* link at that moment, which was prompt.
So every stall was evidence, two were enough for a suspicion, and every server was soon suspected. As many as the cap allowed also left the routes.

## Options

| Option | Result |
|---|---|
| Refuse a takeover while a voter suspects most of its neighbours | Not built. Where a site has several servers, a follower's few busy links lose far more frames than its idle ones, so it suspects only its leaders. Routes would still move |
| Back off for each log, and not for each leader | Not built. It slows the elections and does not end them |
| **Weigh each link's stalls by its frames, against the other links' over 10 s** | Built, in `server/src/peers/stalls.rs`. In its first form it took four seeds at 1% from 553 to 4 |
| **Let any peer's stall widen every margin for a second or two** | Built. It is meant for the first second of loss, before each link has had a stall of its own. Its gain is too small to tell: 3 onsets of 12 held an election without it, and 3 of 16 with it |

Only the *onsets* of other links' stalls excuse anything, so a server that is always late excuses no other. Nor does one server's stalling alone. One server that loses 20% is still routed round within 3 s.

## Results

Each cell is the rise in all terms, by seed, so a lead that is lost and handed back counts twice. The same program drove `c0e8f559`'s simulation. Under steal, every server is paused
for that share of the time, in slices whose lengths are exponential. Links ran for 30 s, and hosts for 60.

| Five servers, unless it says | 0.3.0 | Before | Now |
|---|---|---|---|
| 1% loss | 58, 108, 57, 119, 35, 130 | 28, 196, 281, 48 | 0, 0, 0, 0, 0, 0 |
| 0.2% loss | 9, 8, 6, 9, 5, 3 | 20, 13, 15, 17 | 2, 0, 0, 0, 2, 0 |
| 1% loss, 15 servers | 34, 35, 32, 35 | 79, 70, 148, 160 | 0, 0, 2, 2 |
| 20% stolen, 10 ms at a time | 0, 0, 0, 0 | 0, 0, 0, 0 | 0, 0, 0, 0 |
| 50% stolen, 20 ms | 0, 0, 0, 0 | 0, 0, 0, 0 | 0, 0, 0, 0 |
| 70% stolen, 30 ms | 0, 2, 4, 4 | 0, 2, 4, 2 | 0, 0, 0, 4 |
| 20% stolen, 40 ms | 6, 4, 5, 4 | 4, 6, 3, 4 | 2, 8, 4, 4 |

At 1%, the p99 wait fell from between 422 and 1,256 ms to between 401 and 464. In the last two rows, no server now leaves the routes, where 0.3.0 put some out in six runs of eight.

## What is left

- **The first moment of loss.** In one traced seed, three of a leader's four links stalled within about 110 ms of the onset, before any follower had seen a stall end. Nothing tells that from a death.
  So `links_that_lose_one_frame_in_a_hundred_depose_nobody` allows six elections in the first 15 s of its six seeds, and none in the next 15. The expected failure that it replaces allowed none from the start, which only luck can meet.
- **Stalls of hundreds of milliseconds.** In the last row a server stands still for over 300 ms about once a minute (computed), which any release takes for a death.
