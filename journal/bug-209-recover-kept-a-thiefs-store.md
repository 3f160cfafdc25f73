# Bug 209: `recover --archive` kept a thief's store for another region

Status: fixed.

Found by a tester of the fix of [bug 192](bug-192-a-recover-that-could-not-end-lost-the-archive.md), which caused it.

A thief named a store for a region that had none. `recover --archive` was given the real store of another region, and kept both, paused. `archive set` of the real one ended the pause for both, and reports were written to the thief's.

`--archive` only added to the stores that the directory named. Those that it gives now replace them all. It asks before it forgets a region's store, since that region would then read no backup.
`--forget-archive` is for a group that has no store of its own.

A `recover` that pauses the archive without `--archive` still keeps every store that the directory names. It prints them, and the operator must check each one. That is [bug 214](bug-214-a-paused-archive-keeps-a-thiefs-store.md).

`commands/recover_keeps_a_thiefs_store.py` shows it.
