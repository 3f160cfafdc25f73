# Bug 208: `recover` ended an unsafe recovery's wait for the backups

Status: fixed.

Found by a tester of the fix of [bug 192](bug-192-a-recover-that-could-not-end-lost-the-archive.md).

`recover` was run while an unsafe recovery had yet to read the backups. A shard that had been given up began again from nothing, and lost its archived reports. One that had two replicas left acknowledged a revoked vehicle, and gave an erased report.

`recover` kept the archive only for a log that was stopped, and none counts as stopped once the unsafe recovery is signed. With no store, both waits end at once.

The look that fixes [bug 207](bug-207-recover-opened-a-group-that-had-gone-back.md) covers these waits too. The archive is kept, but paused, if a shard has yet to begin again, is kept waiting by its store, or has no steady leader to say so.
`recover` then says that it may have to wait as well.

`commands/recover_ends_a_wait_for_the_backups.py` shows it, in both ways.
