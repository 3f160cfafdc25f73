# Bug 219: `recover` does not refuse a group that is on copies of its files

Status: open.

A tester of the fix of [bug 207](bug-207-recover-opened-a-group-that-had-gone-back.md) found it.

Every server was started on a cold copy of its files, and the archive had later backups. The guide says that `recover` refuses such a group, and on snapshots it does. Here it paused the archive, began a new series, and had not ended after a minute.
`restore --in-place` then refused every backup as one that a thief could have forged. With `--trust-earlier-backups` it opened the group, and a revoked vehicle stayed revoked. Nothing was lost.

A shard shows only its first sign, and `Rollback::CopiedDisk` comes before `Rollback::BehindBackup`. `archiving::is_awaited` refuses only for the second, and takes any other for a wait that may pass.

No fix has been tried. `recover` could refuse whenever `status` prescribes a restore. Until then, do what `status` says before `recover`.

`commands/recover_changes_a_group_on_copies.py` shows it, and is expected to fail.
