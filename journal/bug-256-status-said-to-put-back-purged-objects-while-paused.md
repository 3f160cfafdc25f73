# Bug 256: `status` said to put back purged objects while the archive was paused, or in a rehearsal

Status: fixed. Found by a tester of the fix of [bug 233](bug-233-readers-were-told-to-put-back-what-was-being-mended.md).

A group went back to a cold copy that listed objects which a later purge had replaced. If the archive was paused, or the restore was a rehearsal, `status` said to put them back or give them up. Their earlier versions have the erased reports.
When paused, `unsafe-recover --history` gave up nothing and said that all could be read, and `archive set`, which was the way on, warned that it would strand history.

Only a sweep tells a replaced object from a lost one, and no shard sweeps a store that it may not change.

In those two states `status` still names the objects, but says that they may have been purged, and to put nothing back. `unsafe-recover --history` refuses with the same advice.
`archive set` with the same URL no longer counts an object from before a cut of which the store has another version.

`histories/purged_object_is_missed_while_nothing_may_change.py` shows both states.
