# Bug 4005: queries were refused long after a short surge

Status: fixed. A tester of the system's limits found it.

Servers that were short of CPU answered all of 8,000 queries a second. After reports came seven times as fast for 2 s, a third to two thirds of queries were refused for 11 s, though reports were prompt.

**Cause.** The ration halved every 100 ms for as long as the CPU was full, so any surge took it to its floor of 100 a second. It then grew by 3% a step, since a busy loop stays short. That takes 13 s to reach 5,000.

**Fix.** Each time that the CPU becomes full, the ration remembers half of the rate that it had. Afterwards it doubles up to that, as TCP's slow start does, and creeps on from there. So it is whole again in about 3 s.
Faster growth throughout was not an option: at 6% a step the rate overshoots, and fresh reports are refused.

**Cost.** If the server can spare under half of its former rate, it finds that out by becoming full again, once for each halving. A surge that fills the CPU several times over halves the remembered rate each time, and each halving adds 2.3 s.

The test is `a_loop_that_stays_short_takes_all_again_three_seconds_after_a_surge`.
