# Bug 4275: `root roll` at a few survivors did not see that the group had been restored

Status: fixed. A tester of [bug 4060's fix](bug-4060-revoked-keys-acted-through-a-restarting-server.md) found it. That fix had caused it, and no release has it.

A roll writes its new root's number in the store as it looks for a restore's note. A restarted server with no quorum now refuses to write there, which the roll took for a store that could not be asked. So it warned, and went on.

It now asks again, only to read. The servers write the number once they can.

**Test.** `histories/roll_at_survivors_misses_a_restore.py`.
