# Bug 2290: a late link was blamed on the CPU for good

Status: fixed. Found by CI, in the simulation, after other changes had reshuffled its seed.

A server's link turned 300 ms late as its loop stalled, so it left the routes as slow of CPU. With its CPU back it should have blamed the link, and on 8 of 24 seeds it never did.
So `status` named the wrong cause, and a trial would have sent no padding to test the link.

**Cause.** The blame moved only when the server found itself choked, which allows for the longest queue that its bursts have explained since a round trip was last on time.
On a link that stays late, none is on time again. One burst, of 813 ms on seed 1, was then an excuse for ever.

| Which queue excuses lag, when naming the cause | Of 40 seeds |
|---|---|
| The present one | 36 moved within 4 s. Seed 30 had not after 15 s, since it sent a burst every 2 s or so |
| None | All moved after 1.25 s. With a sound link, none moved |

**Fix.** No queue counts there. A burst explains why a link lags, but it is still the link that lags. Whether a server leaves the routes is judged as before.

**Test.** `a_stall_as_its_link_turns_slow_does_not_leave_the_blame_on_its_cpu` ran seed 1, and now runs six seeds. Seeds 1, 5 and 9 failed before.
