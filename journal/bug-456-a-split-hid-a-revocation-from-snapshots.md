# Bug 456: a split hid a confirmed revocation from snapshots

Status: fixed. Found by an independent check of [bug 368](bug-368-a-revocation-succeeded-before-it-was-safe.md)'s fix, on real processes.

Snapshots were taken of a running group. A shard split, and `revoke` succeeded in a child. Back on the snapshots, the parent acknowledged the revoked van. So did another shard with a key that `enroll --replace` had ended.

Those snapshots know of no child, so only the parent's footprint can stop them. A confirmation asked that the parent's *backup* show it closed, but took any footprint of that leader's.
In a pause a backup brought no footprint after it, so the hole lasted for up to a minute. Otherwise it lasted for one write.

A footprint now counts only if it was left at the shard's present stage, as a backup does, and one follows every backup even in a pause.
The second change alone would have left the race with that one write.

What was left is [bug 500](bug-500-a-blocked-name-succeeded-before-it-was-safe.md): a name that `revoke --unregistered` has blocked is in the directory, and in no shard's log. The footprint that follows its backup is not waited for, and stops only snapshots that lack the shard's last entry.

The test is `histories/split_hides_a_revocation_from_snapshots.py`.
