# Bug 1280: a burst that seldom comes ejects a server of the same site

Status: open. Found by running `bursts_on_links_that_are_wide_enough_keep_few_out` on more seeds than its own. It loses nothing.

Each entry of the control group is the whole directory. In that test the leader sends 13 kB to four followers at once, which holds its site's link of 170 kB/s for 320 ms.
The other server of that site is then put out of the routes, for over 10 s. Of 16 seeds, 9 had a server out in the test's window. So did 8 with [the limit on all pages](bug-590-fresh-reports-wait-in-some-floods.md) turned off.

We found two causes, and there must be another.

- A server tells its site of a burst only if its links have lagged in the last 15 to 30 s.
- Even if it does, the other may send its probes just before it hears. They wait behind the burst, and have no excuse in them. One round trip that is 300 ms late is enough for a suspicion.

| Tried | Seeds with a server out |
|---|---|
| Always tell of a burst that is over a second's usual output | 10 of 16 |
| And take back the last evidence when the next probe excuses it, while the suspect waits for that | 12 of 24 |

Neither was kept. Next, remove the burst: send the control group's entries as patches, or to one follower at a time.

`known_issue_1280_a_burst_that_seldom_comes_keeps_nobody_out`, in `simulation/tests/congestion.rs`, shows it.

It is not new: at 106b786b the strict test fails 8 of the seeds 1 to 12.
