# Bug 294: `archive set` moved to a copy whose objects were garbled

Status: fixed. Found by review of the fix of bug 277.

The archive was paused and copied, and the copies had the right sizes and the wrong bytes. `archive set` moved there without a question, and said that it was up to date. Queries then failed, and an operator who deleted the first store would have lost those reports.

The check compared only names and sizes.

Each shard's leader now reads every object, as it does for bug 277, and one with the wrong checksum counts as lacking. That goes for the present URL too, after a pause, since another store may have been put in its place.

It costs a read of the whole archive, at up to 64 MiB/s a server, for each move and for each `archive set` that ends a pause or follows a `recover`. Archiving stays paused meanwhile. A move from a store that is not paused reads it twice. No format changes.

`move_to_a_garbled_copy.py` fails without the fix, with and without `same`.
