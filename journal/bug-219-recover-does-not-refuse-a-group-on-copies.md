# Bug 219: `recover` does not refuse a group that is on copies of its files

Status: fixed.

A tester of the fix of [bug 207](bug-207-recover-opened-a-group-that-had-gone-back.md) found it.

Every server was started on a cold copy of its files, and the archive had later backups. The guide says that `recover` refuses such a group, and on snapshots it does. Here it paused the archive, began a new series, and had not ended after a minute.
`restore --in-place` then refused every backup as one that a thief could have forged. With `--trust-earlier-backups` it opened the group, and a revoked vehicle stayed revoked. Nothing was lost.

A shard shows only its first sign, and `Rollback::CopiedDisk` comes before `Rollback::BehindBackup`. `archiving::is_awaited` refused only for the second, and took any other for a wait that may pass.

`recover` now uses the rule by which `status` prescribes a restore, with or without an archive. A group that a restore has shut is still recovered, and stays shut.
Copies count only if most of the servers that are asked see too many, since one that is cut off may be the only copy.
A thief must not be able to prevent a cure by showing a sign, so with `--archive` or `--forget-archive` the command asks instead.

`commands/recover_changes_a_group_on_copies.py` was broken before the fix, and holds after it.
