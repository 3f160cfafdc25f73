# Bug 231: late copies of two commands still acted

Status: fixed. Found by review of the fix of [bug 177](bug-177-a-late-command-undid-a-later-one.md).

One link stalled for 30 s, and a command was answered by another way. A late copy of the call behind `unsafe-recover --history` then gave up history that had become unreadable since, with nobody's consent. A late copy of a revocation that `restore --in-place` had repeated ended the key that the vehicle had been given afterwards.

Neither call took a permit. Both now do.

They go to many logs at once, and a call changed its id with each permit, so that it would have needed a round trip for each log. It now keeps its id for a log's first permit, since no earlier copy can act, and takes a further one only if that was given after the last had run out.

Each call costs one more round trip, so a restore sends its key records to the leaders twice. No format changes.

In the simulation's `late_commands.rs`, the two tests of late copies failed without the fix. The third holds a call to 30 shards within its time.
