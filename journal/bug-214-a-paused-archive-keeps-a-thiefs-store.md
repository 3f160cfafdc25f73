# Bug 214: a `recover` that pauses the archive keeps a thief's store for another region

Status: fixed.

Found by a tester of the fix of [bug 192](bug-192-a-recover-that-could-not-end-lost-the-archive.md), by reading. It is what the fix of [bug 209](bug-209-recover-kept-a-thiefs-store.md) left.

A thief named a store for a region that had none. Three servers of another region were lost, so `recover`, which had no `--archive`, kept the archive paused for the unsafe recovery.
Afterwards `archive set` was given only the real store. That ended the pause for both, and history was written to the thief's.

Without `--archive`, such a `recover` keeps every store that the directory names, and a thief may have written the directory. The archive had one pause for all regions, so `archive set` for any region switched on every store.

The archive now lists the regions whose stores are `unconfirmed`. A recovery puts every store that it keeps there, and `archive set` takes out only the one that it names. Servers read an unconfirmed store, and change nothing in it. `status` names each such region.

To have `archive set` forget the other stores was the other option. That would end another region's wait for its backups, as in [bug 208](bug-208-recover-ended-a-wait-for-the-backups.md).

The cost is one `archive set` for each region, and a field in the directory. The operator must still check the URLs before an unsafe recovery, which reads them.

`commands/paused_archive_keeps_a_thiefs_store.py` was broken before the fix, and holds after it.
