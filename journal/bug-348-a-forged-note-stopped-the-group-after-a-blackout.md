# Bug 348: a forged note stopped the group after a blackout

Status: fixed. Found by CI, and by a tester of the fix of bug 318, which caused it.

Since that fix, a leader reads the store's note of a move after a blackout. A note that no server had signed was an error, so anyone who could write to the store, or one bad bit in an old note, stopped every shard.

A leader now passes over such a note. That gives a forger nothing, since he could as well delete a true one. `restore` still stops at it. A damaged rank is passed over too, unless the archive is paused.

The cost is that snapshots from a pause are not noticed if the true note of the move that followed has been damaged.

`histories/forged_claim_stops_the_archive.py`, the test of bug 138, failed without the fix. No test covers the damaged rank.
