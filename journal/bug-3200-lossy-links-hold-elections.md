# Bug 3200: lossy links hold elections

Status: open. It costs waits, and loses nothing.

## What happens

Five simulated servers take 120 reports a second each. Every link then loses frames, and each loss holds its connection up for 200 ms. These are the rises in all terms, over six seeds of 30 s:

| Loss | Before [promised frames](promised-frames.md) | With that change's two detectors switched off | With promised frames |
|---|---|---|---|
| 0.2% | 34 | 57 | 37 and 43, in two builds |
| 1% | Not run | 232 | 260 |

Single seeds range from 2 to 27, and from 14 to 102, so the columns cannot be told apart.

## The likely cause

It is not yet confirmed. Nearly all are elections and not handovers, and few follow a missed frame. That leaves the takeover in `server/src/slow/`: a few retransmissions are enough evidence
against a neighbour, the evidence lasts for seconds, and the successor's links are as bad. A takeover could be refused while a voter suspects most of its neighbours.

`known_issue_3200_links_that_lose_one_frame_in_a_hundred_depose_nobody` shows it.
