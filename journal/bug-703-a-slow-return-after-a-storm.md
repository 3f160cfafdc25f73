# Bug 703: a slow return after a storm

Status: fixed. Found by a sweep of new storms: seed 400002, which replays at commit 0ca9cfe3.

A shard saved nothing for nearly 12 s after the last fault, so a vehicle still held 290 reports at 15 s.
Our first guess was a fault in elections, since the vehicle was told that its shard had no leader. That was wrong. We printed every change of a replica's state, and every request to the store, and found four waits in a row.

| Second | What the shard waited for | Now |
|---|---|---|
| 35.0 to 38.1 | After a blackout an election takes all five voters. One's site had been on a narrow link until 34.0, and its frames were about 4 s late | Unchanged. The simulation drains a link's queue at the old rate, so that fault outlasts its end |
| 37.5 to 41.3 | Another voter's scrubber found old damage in its log. The server left service, and waited 3 s before it opened the log again. The election then took 0.7 s | It waits 0.1 s |
| 41.9 to 44.9 | The new leader serves nobody until the store has its footprint. That is several requests in a row, and two took 0.5 and 2.4 s | A second attempt begins after 1 s, and a third after 2 s |
| 44.9 to 46.7 | The vehicle was refused once more, backed off for 1.2 s, and needed a handshake | Unchanged. We did not find out why that last packet was refused |

## Damage is mended at once

The 3 s are for a disk that fails, which time may cure. Damage is cured only by opening the log again. A server cannot spin on this, since a scrubber rests for 2 s before its first look, and an opening that fails is followed by the usual wait.
We did not hurry the first retry after every failure: a disk that keeps failing would be in the routes for more of the time.

The test is `a_server_that_finds_damage_in_its_log_mends_it_at_once`.

## The footprint is hedged

The check before the footprint was already repeated each second, but the footprint had one attempt at a time. If that stalled, the only way out was to hand over to a stand-in, after more than 8 s.

Each attempt has a name of its own, writes the same footprint, and then reads them all. So each alone is the whole of the [check](../crates/core/server/src/shard/rollback.rs), and the first answer counts.
Equal footprints never delete each other. No routine footprint is begun until the slower attempts have ended, and those are never hedged.

The test is `no_one_request_that_stalls_holds_up_a_shard_after_a_blackout`.

Any change to a server reshuffles a storm, so that seed 400002 passes or fails says nothing about these fixes.
