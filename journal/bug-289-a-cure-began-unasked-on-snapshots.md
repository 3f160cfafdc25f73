# Bug 289: a cure began unasked on snapshots, and lost reports

Status: fixed. Found by review of the fix of [bug 258](bug-258-a-cure-changed-a-group-that-had-gone-back.md).

A group had gone back to snapshots, and its store was away. `recover --forget-archive` asked nothing and opened it, and a query then gave none of a van's acknowledged reports, with no error.
The archive had them, and the operator was never told to choose a restore.
With two of five servers started, `rekey --fresh` asked nothing and did not end.

The commands asked only once a shard had seen a later backup. Until its leader has reached the store, a shard on snapshots looks like one after a blackout.

`rekey --fresh`, `root retire` and `recover` now also ask, in a group with an archive, if any shard says that it is waiting for the store, or if none has had a leader to say. It is a question, since a thief can cause either.

A shard that commits has had its answer, so a healthy group costs no more time. The look takes up to 21 s while a leader commits nothing, or no shard has one. A script that cures such a group needs `--yes`. No format changes.
A group that has no archive has nothing to tell snapshots by, and nothing to restore from.

`commands/cure_begins_on_snapshots.py` was broken before the fix, with no argument and with `two`.
