# Bug 1742: a last handshake after a gap revoked a new key

Status: fixed. Found by a tester of the fix of [bug 1444](bug-1444-a-restore-drops-commands-after-a-gap.md).

A van got a new key after a gap in the copied logs, reported, and later connected without reporting. The restore revoked it.

**Cause.** The restore stopped at the last entry that saved something. It compared any later ticket with the key from before the gap, and so took the new key for one that no source had.

**Fix.** It goes on to the last ticket too. A ticket in an entry that it leaves out ends a key only if it also differs from the key that the restore has.

**Test.** `sources/commands_after_a_gap.py --connect`.
