# Bug 4210: a shard remembered stops for only 16,384 moved vehicles

Status: fixed. A tester of the core found it.

A gateway's first call for a vehicle that has reports makes a stop too, which says that none of those is its own. These displaced the earlier gateway's real ones, so 7,616 of 24,000 saved parts were answered `not_given`.

Such a stop is now unmarked, and so goes before any real one. That is safe since [a shard that may have forgotten any](bug-4204-a-forgotten-note-was-no-doubt.md) doubts what they guarded.
The table is still full at 16,384 such moves, so from then on a gateway that only chooses its numbers is doubted at each repeat.

The test is the end of `gateways/claims_after_a_large_move_depose_every_leader.py`.
