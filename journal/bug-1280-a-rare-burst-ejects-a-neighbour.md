# Bug 1280: a burst that seldom comes ejects a server of the same site

Status: fixed. Found by running `bursts_on_links_that_are_wide_enough_keep_nobody_out` on more seeds than its own. It loses nothing.

Each entry of the control group is the whole directory. In that test the leader sends 13 kB to four followers at once, which holds its site's link of 170 kB/s for 320 ms.
The other server of that site is then put out of the routes, for over 10 s. Of 16 seeds, 9 had a server out in the test's window. So did 8 with [the limit on all pages](bug-590-fresh-reports-wait-in-some-floods.md) turned off.

There were two causes.

- A server tells its site of a burst only if its links have lagged in the last 15 to 30 s.
- Even if it does, the other may send its probes just before it hears. They wait behind the burst, and have no excuse in them. One round trip that is 300 ms late is enough for a suspicion.

| Tried | Seeds with a server out |
|---|---|
| Always tell of a burst that is over a second's usual output | 10 of 16 |
| And take back the last evidence when the next probe excuses it, while the suspect waits for that | 12 of 24 |
| **Tell of every sudden burst, and hold it for 2 ms** | **0 of 64** |

A burst is sudden if one turn adds 16 kB, and over 150 ms of the server's usual output. Its frames for other sites then wait while the word crosses its own site.
So another server's probe is either ahead of the burst, or has the excuse in it. The race was common because servers tick together.

**The cost** is 2 ms for whatever leaves with such a burst, and a short frame to each server of the site. A server that is alone in its site pays nothing.
If the word takes longer than 2 ms, the race remains.

`bursts_on_links_that_are_wide_enough_keep_nobody_out`, in `simulation/tests/congestion.rs`, shows the bug. It was not new: at 106b786b that test fails 8 of the seeds 1 to 12.
