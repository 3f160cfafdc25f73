# Bugs 3101 and 3102: queues excused what they could not cause

Status: fixed, though the last cause below is not proven. Found by [running the scripted simulations on other seeds](scripted-simulations-on-other-seeds.md#bounds-that-are-missed).

Four tests of slow servers missed their bounds on some seeds. We traced each server's judgement at every tick on the seeds that failed, and found four causes. No bound was changed.

| Test | Failed, of 30 | Cause | Fix |
|---|---|---|---|
| `a_server_whose_way_in_is_choked_...` | 5 | It had just answered a query, and that burst excused 0.4 to 0.6 s of lag | A round trip's lag is split by direction, against the last one that was on time. A server's own queue excuses none on the way in |
| `a_server_may_catch_up_...` | 3 | Neighbours took its lag for a queue that was draining, after a burst or an earlier busy spell. Jitter of 40 ms passed for progress | A loop that has waited for a core 0.9 s longer than it has not, with no load to explain that, is starved at once if it alone lags |
| `a_stall_as_its_link_turns_slow_...` | 1 | The same | The same |
| `a_starved_server_leaves_...` | 1 | It heard late of its own syncs, and left as a slow disk | The blame moves to the CPU if the loop waits for over half of the time |
| The same | 3 | Under 100 reports a second a leader proposes ten times a second. Reports from its shard's home came a few milliseconds too late for that, once the lead had left home, and waited 174 ms against 116 | A server that leads for another proposes as often as far reports are forwarded |

**A wrong guess.** We had blamed both stalls on the server's burst after the stall, and began to take the time stalled off the queue that it claims. On one of the three seeds it claimed none until 1.4 s had passed, and was excused all the same. So we dropped that, and let the server that knows of its stalls judge them.

**Afterwards.** The three tests in `slow_servers` passed on 30 shifts of 30. The seeds that had failed are now part of their tests, in place of the expected failures.

`a_starved_server_leaves_...` passed on 15 seeds, those that had failed among them, but **the last fix is not shown to be why.** We read that cause from the code, and did not measure the fix by itself.
On twelve of those seeds, with quicker elections as well, the wait was still 158 to 180 ms, and the calm wait that it is held to was 111 to 162. The worst ratio was 1.47, against the bound of 1.5, so other seeds may fail.

## What a starved server costs

This is the worst second's p99 in ms, from the fault on, over four seeds of a simulation with 15 servers and 600 reports a second. The aim is 450 with quick routes. We did not measure it before these changes, or with real processes.

| After each turn the loop waits | Routes take 0.1 s | 1 s |
|---|---|---|
| Up to 70 ms | 195 to 211 | 195 to 211 |
| Up to 140 ms | 234 to 315 | 290 to 337 |
| Up to 250 ms | 317 to 419 | 327 to 431 |
| 200 ms | 332 to 421 | 417 to 623 |
