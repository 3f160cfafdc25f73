# Bug 17: the Cortex-M4 example's clock wrapped after 497 days

Status: fixed. Found by the review of 7bb62ac.

**How it showed.** It was found by reading. With the board's counter started just short of its end, the clock goes back to zero, which leaves any deadline 497 days away.

**The cause.** `board_now_ms` multiplied a 32-bit counter, and the library needs a clock that never goes back.

**The fix.** It counts the counter's laps, in four bytes of RAM. The counter now wraps three seconds after every boot, so a mistake here shows at once.

**The test.** `firmware/examples/cortex-m4/road_test.py`, which reads the clock after the wrap.
