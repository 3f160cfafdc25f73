# Bug 1741: an erasure in a log after a gap took later mail too

Status: fixed. Found by a tester of the fix of [bug 1444](bug-1444-a-restore-drops-commands-after-a-gap.md).

A van was erased, and then answered one command and was sent another. A restore from logs that had all three destroyed the result, and abandoned the command.

**Cause.** The restore takes such a log's erasures last. It erased the whole mailbox, as it must for a state from before the erasure.

**Fix.** An erasure in entries that the state has taken reaches only the letters that last changed by its own entry.

**Test.** `sources/commands_after_a_gap.py --erase`.
