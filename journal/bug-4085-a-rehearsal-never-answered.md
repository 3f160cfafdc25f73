# Bug 4085: a rehearsal never answered, if the group had split a shard since a fresh rekey

Status: fixed. Found by a tester of restores.

A child's id has the number of the series of keys in which it was made, and a directory may have none from a later series. A rehearsal keeps the shards' ids, but its new root began again at series 0. So its control group refused every directory.

**Fix.** A rehearsal begins at the series that a real restore would, under its own root. A series bears its root's number, so after a `root roll` it makes as many roots, each of which hands over to the next.
The first form of this fix lacked that, and CI found that no rehearsal of such a group answered.

**Test.** `archive/rehearsal_after_a_rekey_and_a_split.py`.
