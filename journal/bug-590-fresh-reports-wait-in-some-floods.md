# Bug 590: fresh reports wait in some floods

Status: open only for links that have just narrowed, or on which large reads come from many servers. Three causes are fixed. Found by the storms. It costs time only.

Two storms in five end with a flood of backlogs, on links that have three to seven times what they need. Fresh reports may wait 2 s more than twice their longest wait before it.
Of the 160 such seeds from 40 to 439, two missed that: seed 206 by 2.66 s against 2.39, and seed 221 by 3.51 s against 2.69.

There were [two causes](bursts-are-not-slowness.md). Bursts had servers ejected as slow, one after another, and the credit of pages took its own queue for distance.

The limit has not been changed, and both seeds now pass. One of twelve floods that were chosen as hard, and run with no storm before them, still missed it by 15 ms.

## The third cause: every flow's first burst

Each peer's flow of pages began with 32 kB of credit, which holds a link of 1 Mbit/s for 260 ms. Its first receipt came behind that burst and those of other flows, so it took them for distance, and its credit then *grew*.
Once the queue passed 300 ms, requests timed out and leaders were replaced, which added traffic.

Now a flow begins with 4 kB, and its parts may be as short as 1 kB. A flow that wakes after a second divides its credit by the number of active flows, if it is new or last met a queue. On a wide link it meets none, and keeps its credit.

In the simulated case, twice as many pages of 50 kB as there are servers are asked for at once, three times. These are the worst waits of fresh reports, over two or three seeds.

| | 10 servers, 1 Mbit/s a site | 20 servers, 2 Mbit/s | 20 servers, 1 Mbit/s |
|---|---|---|---|
| Before | 6.1 s | 6.5 s | 11.6 s |
| Only shorter parts | 6.1 s | 6.5 s | 12.7 s |
| Those, and new flows divide 32 kB | 3.9 s | 2.1 s | 9.2 s |
| The same with 16 kB | 2.7 s | 2.0 s | 11.2 s |
| With 8 kB | 1.5 s | 1.3 s | 4.2 s |
| With 4 kB | 1.4 s | 0.8 s | 1.8 s |
| The same, after each flow has had the link to itself | 1.8 s | 2.4 s | 4.3 s |
| **With 4 kB, and flows that wake divide theirs too** | **0.4 s** | **0.4 s** | **0.8 s** |
| **The same, after each flow has had the link to itself** | **0.5 s** | **0.5 s** | **2.3 s** |
| Instead, [a second credit for all flows to other sites](bug-590-one-credit-for-all-pages.patch), a patch to 3ae44d34 | 1.7 s | 1.6 s | 4.3 s |

We tried the last row first. It has one base for peers at different distances, so by calculation a target that is short enough would starve a far reader. With a target of 250 ms it gained little.
Its first version also counted receipts from the server's own site, which hid the queue.

**The costs.** More of such a burst is refused with a time to retry: about 30 pages of 60 are answered, against 49. And by calculation a peer's first large page takes about five more round trips on a path of 100 ms.
A cold leader still answers 1,500 queries in 200 ms. None of this was timed on real servers.

**A burst was an excuse for too long.** The change moved a page to just before the fault in two tests of slow servers, and both failed: the burst excused the server's lag for most of a second, though the link had carried it at once.
A round trip to another site that begins after a burst, and meets no queue, now ends that excuse.

## What is left

Links that narrow at once meet flows that still have the credit of wide ones, as in the storms' floods. With 20 servers, reports then waited 2.6 s on links of 2 Mbit/s.
`known_issue_590_nor_do_they_wait_if_the_links_have_only_just_narrowed`, in `simulation/tests/flow.rs`, shows that. Each flow may also always have one part out, so enough readers fill any link.

Storm 361 at `1383acf2` is such a case. It passes now only because a later change has shifted its events. Its worst wait is 2.9 s, and 289 ms if reads stop as its links narrow.
If from that moment an idle flow starts again from 4 kB, as it always does in [this patch](bug-590-idle-flows-start-again.patch), the wait is 441 ms.
We have not applied it. By calculation it adds several round trips to every occasional large read on wide links, which we have not timed, and it does nothing for a flow that is busy when its link narrows.
