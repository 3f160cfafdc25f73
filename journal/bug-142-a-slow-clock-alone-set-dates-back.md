# Bug 142: a slow clock that alone kept the time set dates back

Status: fixed. Found by the storms.

**How it showed.** Storm seeds 248, 257 and 330 dated reports about a second early, once the storms had a slow clock.

**The cause.** A server's date runs on its monotonic clock between check-ins, and catches up when it hears a peer that is ahead. A slow server that was alone heard none.
Servers that then started took their date from it, and kept the error until most wall clocks could be asked again.

**The fix.** A server compares the pace of its two clocks. If its wall clock had the date right, and has gained on the other twice running, the date follows it.
After a pause, such a server tells nobody the time until it has read its wall clock again.
A wall clock that is stepped gains only once, so it still moves no date by itself. Keys never go by the date.

**The tests.** `a_server_that_is_alone_keeps_the_date_through_a_slow_pace_and_ignores_a_step` in `server/src/time/clock.rs`, and those seeds, which are among CI's.

**The cost.** A wall clock that runs steadily 2% to 100% fast looks the same as a slow monotonic one. While the control group is down, and no check-in sets the date, that server's dates follow it.
This was found by reading, and has not been tried.
