# Bug 183: a store that a restore had left passed for the latest

Status: fixed.

Found by a tester of the operator's tools.

A group moved from store A to B after a cold copy. It was restored in place with `--from B`, and went on with A, which the copies name. It revoked and erased a van. A second restore with `--from B`, in place or as a new group, let the van in again, and the new group served its erased reports.

A group that moves leaves a note in its old store, but a restore in place left none.

Before it opens the group, `restore --in-place` now leaves that note in each store that gave it a latest backup and that the copies do not name. It first calls the roll there, so that a forgotten `--rehearse` does not mark the store of a running group. A later restore from B is refused until A is given too. Both may be given, since B has the latest backup of any shard that the restored history has not backed up.

It costs 6 s for the roll call. The operator's credentials must let the command write to B. If they do not, the group stays shut until they do, or until `--revoked` is given. A command that is killed after it has left the note asks for A too when it is run again.

`restore_leaves_a_store_without_a_note.py` shows it, with and without `archive`.
