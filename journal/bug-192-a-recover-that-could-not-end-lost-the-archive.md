# Bug 192: a `recover` that could not end lost the archive

Status: fixed.

Found by a tester of the root key's commands, who followed the error of [bug 174](bug-174-a-recover-that-could-never-end-waited-for-ever.md).

`recover 1 2 3` rebuilt the directory, failed, and said to run `unsafe-recover`. After that, a revoked vehicle was acknowledged and an erased report could be read, though the backup had both endings.
A shard that had lost all five replicas began again from nothing, and its archived reports were given up.

`recover` forgets the archive, in case a thief has chosen it, and an unsafe recovery reads no backup without one. `archive set` could not come between them, since it needs a leader in every log.
The failure also came before the lines that say which settings are forgotten.

When a log is stopped, or a child cannot open, `recover` now keeps the archive, but paused, so that nothing is written to a store that may be a thief's. It prints the URL, and what has become of the other settings, before it fails or waits.
`recover --archive` names the store if the group has a thief's, or has forgotten its own in an earlier `recover`. It refuses a store that lacks the group's mark. `unsafe-recover` now prescribes that, and not `archive set`.

To refuse before changing anything, and have the unsafe recovery come first, was the other option. But that command believes the directory, which a thief may have written, and an archive that was already forgotten would still be lost.

The cost is that the operator must check the URL that is printed. A shard that is given up waits for `--trust-earlier-backups`, as it does after any `recover`.

`commands/recover_that_cannot_end_loses_the_archive.py` shows it, in three ways.
