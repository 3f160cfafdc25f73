# Bug 457: a move of the archive left a confirmed revocation behind

Status: fixed. Found by an independent check of [bug 368](bug-368-a-revocation-succeeded-before-it-was-safe.md)'s fix, on real processes.

The archive was paused and copied, as the guide says. `revoke` and `erase` then succeeded, on backups in the first store. The group moved to the copy, and went back to snapshots a second later.
`restore --in-place` insisted on the next store, whose backups were still those of the copy. The van was acknowledged again, and its report came back. To give both stores was refused.

The refusal now asks for both, and each shard takes the later of its two backups. It still refuses if the next store has no backup of that shard's root, since later ones may have been lost.

That left `--from` with only the next store, before each shard's first backup there. A move now leaves a tagged note `arrived` in the next store too, which names the first.
A backup that is no later than the note was only copied there, so `restore` insists on the first store as well, or on the note's deletion if that is gone. No name of a store is compared with the operator's, and no date.
A restore from the archive refused two stores for one region, which would have been a dead end. It now goes on with the later.

| Option for that | Why not |
|---|---|
| Have `archive set` refuse a copy whose backups are behind | It would never succeed while vehicles are being enrolled |
| Have leaders copy their backups as they check the next store | It writes to a store before the operator has agreed to it, and a revocation can still come between that and the move |
| Refuse a backup that names a store which was not given | The operator's machine may have another name for the store, and the first store may be gone |

The test is `histories/move_leaves_a_revocation_behind.py`.
