# Bug 299: a sole survivor whose slow clock had sat out a pause spread a wrong date

Status: fixed. Found by the storms, on seeds 101171, 101186 and 101272.

Every wall clock was right, and reports were dated 1 to 7 s before they were made.

One server's monotonic clock slowed down as it was paused, and every other server restarted meanwhile. They learnt the date from it, and kept the error until most wall clocks could be asked again.
[Bug 142's fix](bug-142-a-slow-clock-alone-set-dates-back.md) believes a wall clock that has gained twice running, but it made up only the second gain. Here the first was the whole pause, and after it the date no longer seemed to have been right.

Now both gains are made up. After a pause, a server tells nobody the time until it knows whether there is a second one, which takes 0.1 to 0.2 s.

If the clock is slow only within the pause, it cannot be told from a step of the wall clock, and the date is still behind until most wall clocks are asked.
Group time is not made up either, since no wall clock may decide anything about keys. [The limits](../docs/limits.md) say what that means for a key's life.

`a_sole_survivor_whose_slow_clock_sat_out_a_pause_spreads_no_wrong_date`, in the simulation's `clocks.rs`, fails without the fix.
