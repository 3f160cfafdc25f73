# Bug 214: a `recover` that pauses the archive keeps a thief's store for another region

Status: open.

Found by a tester of the fix of [bug 192](bug-192-a-recover-that-could-not-end-lost-the-archive.md), by reading. It is what the fix of [bug 209](bug-209-recover-kept-a-thiefs-store.md) left.

A thief named a store for a region that had none. Three servers of another region were lost, so `recover`, which had no `--archive`, kept the archive paused for the unsafe recovery.
Afterwards `archive set` was given only the real store. That ended the pause for both, and history was written to the thief's.

Without `--archive`, such a `recover` keeps every store that the directory names, and a thief may have written the directory. The archive has one pause for all regions, so `archive set` for any region switches on every store.

No fix has been tried. `recover` prints every store that it keeps, and the operator must check each one. If one is a thief's, repeat `recover` with `--archive REGION=URL` for each real store, before any unsafe recovery or `archive set`.

`commands/paused_archive_keeps_a_thiefs_store.py` shows it, and is expected to fail.
