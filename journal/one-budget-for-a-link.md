# One budget for a link

## The problem

Six simulated tests of links, reads and full disks [passed only by their seeds](scripted-simulations-on-other-seeds.md#bounds-that-are-missed). Four earlier fixes of [bug 590](bug-590-fresh-reports-wait-in-some-floods.md) had each added a rule, and none had traced a failing seed.
This time we printed every frame with the queue that it met, and every receipt with the limit that it set. Each cause below was plain in the first second of a trace.

## Reads on a narrow link

**Distances were timed behind our own pages.** A first burst of 16 kB holds a link of 1 Mbit/s for 130 ms. The peers at its end were taken to be 110 to 220 ms away, when they were 6 to 18. Their receipts showed no lag, so the limit grew fourfold, into a queue of 700 ms.
The budget now begins with the distance that latency probes have found, to the peer or to its site. A peer in a site with no neighbour first answers an empty request, which costs one round trip, once.

**A receipt vouched for bytes that were still queued.** It was taken to show that all which was sent before it had left. But one turn's frames leave in the order of their peers, and a head start joins two turns. The receipt for 1 kB then freed 16 kB, and quadrupled the limit.
Now only a flow's own bytes can raise the limit. Others' are written off once something that was sent 40 ms later has arrived, so a slow peer still holds up no other.

**The first pages of a burst took all the room.** Each was sized by the number of active flows, so five pages of 50 kB used up the time of thirty. A page is now no longer than what is left of eight round trips after those that wait.

These are 20 servers, on links that have just narrowed to 1 Mbit/s. Each row adds to the one above.

| | Seeds that failed | Worst wait | Fewest answered, of 120 |
|---|---|---|---|
| Before | 5 of 21 | 2.1 s | 32 or fewer |
| True distances | 5 of 20 | 1.7 s | 33 |
| A receipt says nothing of its own turn's other frames | 6 of 30 | 1.3 s | 31 |
| A target of 50 ms, and not 80 | 6 of 30 | 1.2 s | 30 |
| Nor of the last 40 ms, and only its own bytes raise the limit | 1 of 30 | 0.34 s | 30 |
| A burst's pages may wait 2.7 s | 0 of 18 | 0.30 s | 32 |
| **Pages fit what is left** | **0 of 18** | **0.33 s** | **42** |

True distances alone gained nothing here, since the second cause then struck more often. We had guessed that the least page of 16 kB kept the count low, but 8 kB changed nothing.

With true distances the queue stands at its target, and so under the 75 ms at which a link counts as slow. That ended [bug 2048](bug-2048-queries-on-narrow-uplinks-eject-servers.md): no server was called slow on its 32 seeds, with a target of 50 ms or of 40. So the budget has the target of a single flow, and none of its own.

**Bug 3250: a trial padded for reads.** After a link had narrowed amid heavy reading, reports waited 2 s again some 16 s later, on 10 seeds of 10. The leader had been ejected, and on trial it padded its output up to what it used to send, pages included. Pages would have given way. It now pads only for the rest, and the wait is under 0.5 s.

## The design

The classes and their targets are now one table (`types/src/priority.rs`). A class gets its turn by tolerating more lag than those below it. That needs no word between the servers of a site, which share a link and may share no log.
Small answers had the target of large reads, and so gave way to backlogs. They now go ahead.

A class with nothing on the uplink may always send one part. That floor replaces the rule that three pages may be begun at once. Likewise any burst may wait twice as long, which replaces a rule for small answers on paths that had met no queue.

We did not build a single scheduler for all that a server sends. A backlog's bytes cross the leader's link, but must be held back at the receiver, and copies and uploads have connections of their own. So such a scheduler would see only pages, as this budget does.
The rules for [congestion](congestion.md) are also as they were. They say what silence means when every link is late, and share out no bytes.

## Backlogs on a wide link

The links were full for a second, and then idle while one vehicle waited. Its gate had two places, counted in packets, and the first vehicle's flight took both. So the others came in one each half second, with a longer backoff after each refusal.

| On 12 seeds | Least use of the links | Median time to clear |
|---|---|---|
| Before | 48% | 3.2 s |
| Four vehicles may always queue | 56% | 2.8 s |
| A newcomer every 100 ms while there is no lag | 59% | 2.5 s |
| **Eight may queue while there is no lag** | **59%** | **2.5 s** |
| Sixteen may | 59% | 2.5 s |

Fresh reports' worst wait was 176 ms before, and 188 after.

**Bug 3251: a short batch interval spent a narrow link on headers.** Once servers spent free CPU on 90 batches a second, backlogs on links of 200 kB/s took 90 s to clear and not 24, and on 3 seeds of 30 had not cleared in 120 s.
The interval grew only beyond 75 ms of lag, and backlogs give way before that. It now grows for 3 s after any lag of 20 ms, and they clear in 25 s. Fresh reports wait about 390 ms in the first second, and 200 ms after.

## Bug 3104: a peer that was decoding passed for silent

The leader's own reads hung, so it passed lookups to a peer. With another server dead, that peer had to decode, which sometimes took over the 1 s that a call has. The leader then avoided it for every lookup, and only two holders were left.
A peer that is still fetching after 500 ms now says so, with the notice that a waiting page already used, and has 2 s. If it dies after that notice, its lookups wait out their 4 s.

## Afterwards

Each of the six tests passed on 30 seeds of 30, with the short batch interval and the quicker heartbeats. The closest was a backlog on links of 200 kB/s, at 446 ms against 500. Nothing here was timed on real servers.

## Limits

Two cases are now [stated limits](../docs/limits.md#slow-links-and-disks), and each keeps a test.

- A sender cannot take back what it sent before a receipt could tell it that its link had narrowed. Reports waited 1.7 to 2.9 s, once. A budget that was always small enough would keep wide links idle.
- Answers beyond a link's rate can only be refused or time out ([bug 1961](bug-1961-small-answers-filled-a-link.md)). On 1 Mbit/s, all of 50 queries a second were answered, and 60 to 68 of 100.

## Three margins that later changes used up

- **A burst's answers** had fallen to between 40 and 58 of 120, and its test needs 41. A burst's pages may now wait 3 s and not 2.7, which gave 43 to 59 on the same seeds.
- **A longer route kept the budget at its floor,** on 3 runs of 40. The budget had doubted its distances, but a peer that was first sent a page afterwards got its distance from an old probe.
  Its receipts then showed a lag of 185 ms for ever, while others' kept the doubt from coming again. No probe is now trusted after a doubt, and 60 seeds of 60 pass. We first blamed each flow's slow rebasing, and a quicker one did not help.
- **A flood of small answers made reports wait 1.05 s** on one seed of 45, where the rest had 0.40 to 0.66 and the test allows 1. There was no election. The leader sent a fifth more than its link carries, for a second and a half.
  That seed then passed only because the first change above moved its timing. [Bug 3622](bug-3622-a-queue-passed-for-a-longer-route.md) has the cause and the fix.
