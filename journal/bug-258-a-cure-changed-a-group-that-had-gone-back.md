# Bug 258: a cure changed a group that had gone back, without asking

Status: fixed.

Found by a tester of the fix of [bug 219](bug-219-recover-does-not-refuse-a-group-on-copies.md).

On a group that had been started on copies of its files, `rekey --fresh` neither asked nor ended. Nor did `recover --archive` on snapshots.
Each had recorded a cure by then, so `restore --in-place` refused every backup until it was given `--trust-earlier-backups`. Nothing was lost.

`rekey --fresh` never looked for the signs of a group that needs a restore. `recover` looked, but with `--archive` or `--forget-archive` it passed over a later backup in silence.

They now share one question, which `root retire` asks too, with no test of its own. It is not a refusal, since a thief could show either sign. `rekey` has gained `--yes`.
`unsafe-recover` is left as it was, since it has to come before a restore when a log has lost three servers. Tried by hand with three of eight lost, it refused on copies. On snapshots it asked and then waited,
and the restore worked without that flag, since it records no cure.

The cost to `rekey --fresh` and `root retire` is a directory from each server and up to 16 statuses. That takes up to 12 s if a server hangs, and 21 s more while any disk is a copy that has yet to catch up.
A group on snapshots shows no sign until it has reached its store, so a cure that was begun before then was not asked about, which is [bug 289](bug-289-a-cure-began-unasked-on-snapshots.md).

`commands/cure_changes_a_group_that_has_gone_back.py` was broken before the fix, with no argument and with `snapshots recover`, and holds after it.
