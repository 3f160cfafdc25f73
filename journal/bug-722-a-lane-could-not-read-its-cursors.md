# Bug 722: a lane could not read its cursors after the broker restarted

Status: fixed. Found by `sinks/kafka/check` at `1e184f12`, which had passed on the same sink code a quarter of an hour before.

The check ended its stand-in broker with SIGTERM, and started it again. Lane 3 then said `cannot read the cursors from reports-cursors; trying again` 15 times, until the check gave up.

## The cause

We looped that step alone, with twelve helpers and no group, and kept the broker's data from before and after.

| The broker is restarted | Rounds in which a lane stalled |
|---|---|
| While every helper is committing | 0 of 80 |
| Just after helpers were killed, as in the check | 2 of 25 |
| The same, with the fix | 0 of 240 |

Both stalled partitions had a `taken over` record with a producer id from before the restart, which had arrived after it. No marker followed it. So that transaction stayed open, and no read of committed records got past it.

It takes a fault on each side.

- **The stand-in** forgets its transactions at a restart, yet takes a record from a producer that it no longer knows, and leaves that transaction open.
- **The sink** is meant to survive a broker that forgets, by exiting once it has lost every broker. But that rule began only when its first record had been delivered. A helper that had its producer id, and had yet to send that record, reconnected and carried on.

We had guessed that the stand-in saved its partitions and its transactions at different moments, or that this was its fault with aborted transactions. Both guesses were wrong.

## The fix

The rule now begins as soon as a helper has its producer id. Before that it has nothing that a broker could forget.

`sinks/kafka/tests/restart_during_takeover.py` stops a helper at that very point, and restarts the broker. It failed 3 times of 3 without the fix, and passed 3 of 3 with it. The old check is unchanged.

The sink has still not met Apache Kafka. Neither Debian nor conda-forge offered a build of it, and we could not reach Apache's own.
