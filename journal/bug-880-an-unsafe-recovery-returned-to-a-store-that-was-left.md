# Bug 880: an unsafe recovery returned to a store that was left

Status: fixed. Found by a tester of the ways back.

Two servers missed a move of the archive, and the other three were then lost. The shards repeated the old store's backups, served a revoked van, and archived into a store that was about to be wiped.

A shard now reads the note `left` with its backup, and waits if the backup is no later. `status` gives the `archive set` that ends the wait, and that command does not ask about giving the wait up.

The first idea was to compare the note with the directory, as after a blackout. But `archive set` pauses the archive first, so the note would stop being news just before the move.

The test is `histories/unsafe_recovery_returns_to_the_store_that_was_left.py`.
