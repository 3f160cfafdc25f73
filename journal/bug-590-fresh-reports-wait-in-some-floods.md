# Bug 590: fresh reports wait in some floods

Status: fixed, by the four causes here and [three more](one-budget-for-a-link.md). A link that narrows in the midst of heavy reading is a [stated limit](../docs/limits.md#slow-links-and-disks). Found by the storms. It cost time only.

Two storms in five end with a flood of backlogs, on links that have three to seven times what they need. Fresh reports may wait 2 s more than twice their longest wait before it.
Of the 160 such seeds from 40 to 439, two missed that: seed 206 by 2.66 s against 2.39, and seed 221 by 3.51 s against 2.69.

There were [two causes](bursts-are-not-slowness.md). Bursts had servers ejected as slow, one after another, and the credit of pages took its own queue for distance.

The limit has not been changed, and both seeds now pass. One of twelve floods that were chosen as hard, and run with no storm before them, still missed it by 15 ms.

## The third cause: every flow's first burst

Each peer's flow of pages began with 32 kB of credit, which holds a link of 1 Mbit/s for 260 ms. Its first receipt came behind that burst and those of other flows, so it took them for distance, and its credit then *grew*.
Once the queue passed 300 ms, requests timed out and leaders were replaced, which added traffic.

Now a flow begins with 4 kB, and its parts may be as short as 1 kB. Until the fourth cause was fixed, a flow that woke after a second also divided its credit by the number of active flows, if it was new or had last met a queue.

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

## The fourth cause: nothing limited all flows together

Links that narrowed met flows that still had the credit of wide ones, as in storm 361 at `1383acf2`. Each flow could also always have one part out, so enough readers filled any link.

All pages for other sites now share one more limit (`server/src/rpc/uplink.rs`), and take it oldest first. It begins at 16 kB, aims at 80 ms of lag, and is forgotten after a second without use.
Unlike the second credit above, it takes each peer's lag from that peer's own distance. And any receipt frees all that was sent before it, so a slow peer holds up no other.

These are the worst waits with 20 servers and 1 Mbit/s a site, on four or eight seeds.

| | The links have just narrowed | They have long been narrow |
|---|---|---|
| Before | 2.7 to 3.2 s | 0.8 to 1.9 s |
| A flow that wakes starts again from 4 kB | 1.5 to 2.6 s | 0.9 to 1.6 s |
| The same, and never divides it | 4.0 to 7.9 s | 5.2 to 10.8 s |
| The same, and always divides it | 0.5 to 1.5 s, with half as many answered | 0.9 to 2.1 s |
| One limit, which may always grow fourfold | 0.7 to 2.6 s | 1.0 to 2.8 s |
| It grows by a quarter once it has met a queue | 0.5 to 0.8 s | 2.2 to 3.9 s |
| Its cuts add up, parts fit it, and distances age by 2 ms in each second of use | 0.3 to 0.4 s | 0.4 to 0.6 s |
| The same, with each credit's base as the distance | 0.4 s | 0.5 to 2.0 s |
| Distances do not age, but are forgotten if lag outlasts any queue of pages | 0.3 to 0.4 s | 0.4 to 0.5 s, and once 1.8 |
| **And three pages may always be begun, on eight new seeds** | **0.3 to 0.4 s** | **0.4 to 0.5 s, and once 1.7** |

Ageing had the best figures, but after every route had grown 150 ms longer, only a fifth of the reads were answered, for minutes. With forgetting, nearly all are after 10 s.
Without the last row, too few of a burst of reads were answered. With four or six pages, three or four seeds of eight waited over a second.

**The costs.** An occasional page of 50 kB on wide links takes 81 ms, against 60 with the limit turned off. Of a burst of 120, 30 to 48 are answered, against 31 to 60. None of this was timed on real servers.

`nor_do_they_wait_if_the_links_have_only_just_narrowed`, in `simulation/tests/flow.rs`, shows the bug.

## What is left

If a link narrows while pages are flowing fast, what they may send in one round trip is in its queue before any receipt can say so. With 80 pages a second and a fall to 1 Mbit/s, reports waited 2.3 to 4.4 s, against 2.2 to 3.8 before.
A sender cannot take those bytes back, and a limit that was always small enough would keep wide links idle. `known_issue_590_nor_if_they_narrow_in_the_midst_of_heavy_reading` shows it.

In 2 runs of 32, one burst of reads made reports wait 1.7 s. We did not trace those. [Bug 1280](bug-1280-a-rare-burst-ejects-a-neighbour.md) shows that pages are not the only bursts.
[Other seeds](scripted-simulations-on-other-seeds.md) showed it more often: on 7 of 19 with links that had long been narrow, and on 3 of 25 with links that had just narrowed. The waits were 1.1 to 2.1 s, whichever site led the shard.
`known_issue_590_nor_do_they_ever_wait_on_links_that_have_long_been_narrow` shows it.
