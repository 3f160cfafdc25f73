# Bug 2244: a burst of small queries was refused on far, idle links

Status: fixed. Found by a tester of recent fixes, on real servers. The fix of [bug 1961](bug-1961-small-answers-filled-a-link.md) caused it, so no release has it. It cost time only.

With round trips of 250 ms and no other load, 200 readers each asked once for 16 reports, and 65 to 89 got 503. Release 0.2.0 refused none, and took 0.5 s.

**The cause.** Credit begins at 4 KiB and grows by round trips, but an answer was refused after 1.33 s, whether or not any queue had been seen.

**The fix.** While the uplink has met no queue, a small answer for another site may wait twice as long (`server/src/rpc/pages.rs`). In simulation, with 90 ms a site, 54 of 200 and 207 of 400 were refused before, and none is now.

On real servers the tester's case refused none in three runs. But its first burst took up to 3 s, which is still far slower than 0.2.0. One that credit cannot grow to in 2.67 s is still refused, which is part of what is left of bug 1961.

`a_burst_of_small_queries_is_not_refused_on_far_links`, in `simulation/tests/flow.rs`, shows it.
